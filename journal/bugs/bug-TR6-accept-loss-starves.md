# TR6: `--accept-loss` never succeeds while a lab pushes

**Found by** the tester of the repair fixes.

**How it showed.** The ref had always moved before the rewritten history was ready. No release had this.

**Cause.** That of TR2.

**Fix.** That of TR2: the loss of an ancestor moves no ref.

**Test.** The test of TR2 requires that the head keeps its hash. The script passes.

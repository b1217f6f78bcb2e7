# TR3: lazy clones cannot sync after a rewritten history

**Found by** the tester of the repair fixes.

**How it showed.** Their merge with the copy of their head needed the lost commit. No release had this.

**Cause.** That of TR2.

**Fix.** That of TR2.

**Test.** The test of TR2 requires that the head keeps its hash. The script passes.

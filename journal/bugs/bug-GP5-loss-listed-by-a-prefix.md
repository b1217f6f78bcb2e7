# GP5: `--accept-loss` lists a lost commit by a prefix of its hash

**Found by** the simulation, in seed 3000001000345, once it destroyed runs of records.

**How it showed.** `--accept-loss` exited 8 and moved no ref, because the child of a lost commit could not be stored.

**Cause.** An earlier repair had copied that commit under a label, which has only a prefix. Reading the label replaced the full hash in the inventory.

**Fix.** A prefix never replaces a hash.

**Test.** `TestLabelDoesNotReplaceTheFullHashOfACommit` fails without the fix. The seed passes with it.

**Cost.** None.

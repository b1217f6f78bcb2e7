# XU1: `repair` splits a branch between a saved and a refused push

**Found by** the tester of the last fixes.

**How it showed.** In the case of XS5 on a pair, the refused head was replaced on one server only.

**Cause.** By reading, replication had first copied it to the other server, with a later entry.

**Fix.** The fix of XS5 is undone.

**Test.** `TestKnownIssueRefusedPushGetsTheBranchIfItsRivalsEntryIsLost` is the expected failure of XS5.

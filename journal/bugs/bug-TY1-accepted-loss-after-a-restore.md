# TY1: TS2 remains after an earlier restore of both servers

**Found by** the third tester of repair.

**How it showed.** Each `sync` of an intact branch exited 8, although its commits arrived.

**Cause.** No length record had the clone's head of `main`, and the recovered branch that retained it was named after another ref.

**Fix.** That of KB12, which needs neither.

**Test.** `TestSyncAfterARestoreAndTheAcceptedLossOfAnotherBranchsAncestor` was the expected failure. The script passes.

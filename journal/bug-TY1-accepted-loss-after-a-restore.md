# TY1: TS2 remains after an earlier restore of both servers (open)

**Found by** the third tester of repair.

**How it showed.** Each `sync` of an intact branch exited 8, although its commits arrived. `repair --accept-loss` in that clone ends it.
Release 0.3 exits 0.

**Cause.** No length record has the clone's head of `main`, and the recovered branch that retains it is named after another ref.

**Fix.** None was attempted.

**Test.** `TestKnownIssueSyncFailsAfterARestoreAndTheAcceptedLossOfAnotherBranchsAncestor` is the expected failure.

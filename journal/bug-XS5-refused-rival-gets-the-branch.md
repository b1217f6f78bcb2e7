# XS5: a refused push gets the branch if its rival's entry is lost (open)

**Found by** the second tester of the fixes of remotes.

**How it shows.** On a single server, the entry that had won a race was zeroed. After `repair`, `main` was the refused push, and three saved commits were under `recovered/`.

**Cause.** Without that entry the ordinary replay accepts the refused one, and `planDivergedHead` leaves a branch to its current head.

**Why it is open.** No fix has been tried. `repair` could replace a head whose entry precedes a diverged one with a receipt, and keep it under `recovered/`. That is a forced move, which clones must follow.

**Test.** `TestKnownIssueRefusedPushGetsTheBranchIfItsRivalsEntryIsLost` is the expected failure.

# XS5: a refused push gets the branch if its rival's entry is lost

**Found by** the second tester of the fixes of remotes.

**How it shows.** On a single server, the entry that had won a race was zeroed. After `repair`, `main` was the refused push, and three saved commits were under `recovered/`.

**Cause.** Without that entry the ordinary replay accepts the refused one, and `planDivergedHead` leaves a branch to its current head.

**Open on a pair,** where the same rule split the branch ([XU1](bug-XU1-replacement-splits-a-pair.md)).

**Fix.** On a single server, a diverged head whose entry precedes one that is known to have been accepted is replaced, and kept under `recovered/`.

**Test.** `TestRefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost` fails without the fix, and the script passes with it.

**Limit.** Without a later accepted entry, the record has the same valid bytes as one in which that push won. A clone's saved head then gets a `recovered/` branch.

**Review.** That limit holds for a repair that has only the record. A clone that has seen the other head saved has more evidence, so for it a fix is not impossible.

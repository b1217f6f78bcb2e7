# XS5: a refused push gets the branch if its rival's entry is lost (open)

**Found by** the second tester of the fixes of remotes.

**How it shows.** On a single server, the entry that had won a race was zeroed. After `repair`, `main` was the refused push, and three saved commits were under `recovered/`.

**Cause.** Without that entry the ordinary replay accepts the refused one, and `planDivergedHead` leaves a branch to its current head.

**Attempt, undone.** A diverged head whose entry preceded one that was known to be accepted was replaced, and kept under `recovered/`. The script passed, but that
split a pair (XU1), replaced a saved head (XU7), and corrected only a part of a push (XU8). A fix needs the real offset of the current head's entry, and must treat all its refs, on both servers.
Without a later accepted entry or a receipt, the record has the same valid bytes as one in which the refused push won.

**Test.** `TestKnownIssueRefusedPushGetsTheBranchIfItsRivalsEntryIsLost` is the expected failure.

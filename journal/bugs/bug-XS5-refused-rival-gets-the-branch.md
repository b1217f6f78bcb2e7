# XS5: a refused push gets the branch if its rival's entry is lost

**Found by** the second tester of the fixes of remotes.

**How it shows.** On a single server, the entry that had won a race was zeroed. After `repair`, `main` was the refused push, and three saved commits were under `recovered/`.

**Cause.** Without that entry the ordinary replay accepts the refused one, and `planDivergedHead` leaves a branch to its current head.

**Attempt, undone.** A diverged head whose entry preceded one that was known to be accepted was replaced, and kept under `recovered/`. The script passed, but that
split a pair (XU1), replaced a saved head (XU7), and corrected only a part of a push (XU8).

**Fix.** Before the servers copy each other's heads, `replaceRefusedHeads` gives the branch the last head that has a receipt of a saved push, and keeps the
diverged one under `recovered/`. Two saved heads diverge only through an accepted loss or an earlier repair, so it does nothing if either may have followed.
Nor does it move a head with a receipt of its own, a tag, one ref of a push of several, or a head whose replacement would split the pair.

**Test.** `TestRefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost` fails without the fix, and `TestHeadThatMayHaveBeenSavedHasNoSavedRival` has the exceptions.
The scripts of XS5, XU1 and XU7 pass. In 129 random histories on the real programs, with races, release 0.3, and killed or concurrent repairs, both builds
repaired copies of the same files. With the fix, `main` had more of the saved commits in 47, and fewer in none. No pair was newly split.

**Cost.** A step replays a corrupt record up to twice more, if no server is intact.

**Open.** No entry deletes a ref, so a refused push that has created a tag or a branch cannot be undone whole. Without a later receipt, the record has the same
valid bytes as one in which the refused push won. `TestKnownIssueRefusedPushGetsTheBranchIfItsRivalsEntryIsLost` is the expected failure.

**Closed later.** `repair` now gives a branch only to a proven head: see [unproven-heads.md](../unproven-heads.md).

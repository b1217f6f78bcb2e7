# An accepted loss gave a resent commit its own descendant as a parent

**Found by** the simulation, seeds 9000210001623 and 9000210002277 at bd42babe.

**How it showed.** After `repair --accept-loss` had exited 0, no clone could be made: "the generation number of commit … does not match those of its parents or children". The wrong entry in `absent` is permanent.

**Cause.** A push had sent an old commit again, in an upload that links to the branch's head. That commit was then lost. The repair takes the links of such an upload for its parents, unless the generation of a readable child shows them to be newer.
In the first seed the head was lost too, and every lost commit counted as older. In the second, no readable child bounded the generation. Both gave a cycle.

**Fix.** A link to the head of a push that names this very upload is no parent. A lost commit also has the generation of a push to it. An upload that leaves the parents unknown no longer replaces what another has proved.

**Cost.** If a push has set a branch to the parent through the same slice, that parent is no longer inferred from the upload. No request is added.

**Second fix.** A reviewer reproduced the same cycle with an upload that no move names. The new commit of a resending upload could become the parent too, and a commit that was sent again with its child was recorded as having no parent.
An upload now proves nothing if it links to the lost commit, or if the head that its moves, or else a link, name does not descend from that commit within the upload.
A link can also name the resent commit itself, so the parents from an upload without a move are dropped if they form a cycle.
Dropping only the parent that closes a cycle was rejected: which one that is depends on the order of the packs, and the wrong one can stay.
This costs the parents of a lost commit whose upload has no move, if the one link that the repair keeps names an older commit.
Wrong parents without a cycle remain if a link names the resent commit, and its children are lost with unknown parents. `TestKnownIssueResentCommitGetsADescendantWithUnknownParentsAsAParent` shows that with uploads that the test writes itself. No seed has, and no fix of it was attempted.

**Tests.** `TestCloneAfterTheAcceptedLossOfAResentCommitAndItsChild`, and those of `internal/heal/losstest/resent_without_move_test.go`.

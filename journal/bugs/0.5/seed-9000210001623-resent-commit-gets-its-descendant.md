# An accepted loss gave a resent commit its own descendant as a parent

**Found by** the simulation, seeds 9000210001623 and 9000210002277 at bd42babe.

**How it showed.** After `repair --accept-loss` had exited 0, no clone could be made: "the generation number of commit … does not match those of its parents or children". The wrong entry in `absent` is permanent.

**Cause.** A push had sent an old commit again, in an upload that links to the branch's head. That commit was then lost. The repair takes the links of such an upload for its parents, unless the generation of a readable child shows them to be newer.
In the first seed the head was lost too, and every lost commit counted as older. In the second, no readable child bounded the generation. Both gave a cycle.

**Fix.** A link to the head of a push that names this very upload is no parent. A lost commit also has the generation of a push to it. An upload that leaves the parents unknown no longer replaces what another has proved.

**Cost.** If a push has set a branch to the parent through the same slice, that parent is no longer inferred from the upload. No request is added.

**What remains.** An upload of an old commit that no move names, and whose commits no push or readable child dates, can still be misread. No seed has shown one, but constructed uploads do: `TestKnownIssueResentCommitWithoutAMoveGetsItsDescendantAsAParent`.

**Test.** `TestCloneAfterTheAcceptedLossOfAResentCommitAndItsChild`.

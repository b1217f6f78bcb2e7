# YQ2: an interrupted push that no server accepted blocks a lab for a whole outage

**Found by** the tester of the fix of [YC3](bug-YC3-clone-splits-its-killed-push.md), of which it is a regression.

**How it showed.** The first server failed at the entry of `push --tags`. Every later push of the branch exited 6, so its new commits reached no server.

**Cause.** The clone treated an entry of unknown outcome as accepted, and a new tag cannot be pushed without the first server.

**Fix.** That of YC3 is undone, since a lab that saves nothing is worse than the split of a push that was never saved.

**Test.** `TestKnownIssueCloneSplitsItsOwnInterruptedPush` also requires exit 5. The script passes.

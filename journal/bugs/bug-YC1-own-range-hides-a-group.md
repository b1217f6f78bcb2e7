# YC1: a push splits an earlier one while another lab holds the maintenance lease

**Found by** the sixth tester of the core. It is a rest of [LIM9](bug-LIM9-later-push-splits-partial-push.md).

**How it showed.** A push of two branches reached only the first server. While another lab's step was copying it, a push of one of them exited 0, and gave the second server half of it.

**Cause.** The waiting push commits on the first server. Its next search for missed moves was then skipped, since the range of its own upload seemed to show that the clone had
pushed the branch alone. The base of that range need not be the head on the second server.

**Fix.** The search is skipped only if the token also states a group of one ref. A token that follows an unsaved group states an unknown size, also in later commands.

**Test.** Both cases of `TestPushOfANewBranchDoesNotSplitItsFirstPushWhileTheLeaseIsHeld` fail without the fix. Both variants of the script pass.

**Cost.** Such a push waits for the replication, as documented.

# UP3: the group check ends a push when the server that is ahead pauses briefly

**Found by** the tester of the fixes of pushes.

**Cause.** It is [UC4](bug-UC4-last-usable-server-times-out.md) with the group check as the second failure.

**Fix.** That failure also repeats the push on the other server.

**Test.** `TestGroupCheckLeavesTheOtherServerItsRetryTimeout` was the tester's expected failure.

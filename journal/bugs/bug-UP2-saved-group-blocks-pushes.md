# UP2: after alternating outages a branch cannot be pushed, although nothing would be split

**Found by** the tester of the fixes of pushes.

**Cause.** The fix of LIM9 made a group's size unknown unless the clone had itself seen that push on the other server, and no push matched an unknown size.

**Fix.** A push with a saved receipt passes on no unknown size. If all missed moves are the clone's own, a push that includes every ref known to lag is accepted.

**Tests.** `TestSavedGroupBlocksNoPushAfterAlternatingOutages` and `TestPushOfAWholeGroupIsAcceptedAfterAPushOfOneBranch` were the tester's expected failures.

**Limit.** If another clone has followed a partial push of several refs with a push of one, that ref waits for the server that has them.

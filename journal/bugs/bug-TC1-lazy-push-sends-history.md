# TC1: a lazy clone's push of one key downloads and uploads the whole history

**Found** by a tester of this round, under a random load of lazy clones.

**Showed as** 8,600 to 16,500 requests and a server of twice the size, after a merge had reached only one server, or after a `repair`.

**Cause.** Whether to fetch the deferred history was decided once, from the heads of both servers in any epoch. The plan used those of one
server in the current epoch. Its walk then passed an unindexed head, and went on to the root.

**Fix.** `NewPlan` makes that decision itself, with the heads that it uses. A plan from stored state alone is skipped if it would need history.

**Tests.** Both cases of `TestPushOfALazyCloneSendsNoDeferredHistory` failed before. The script's three triggers pass, with 52 to 115 requests.

**Cost.** In those cases the clone fetches its deferred commits once, in bulk.

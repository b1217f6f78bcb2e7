# A lazy sync exited 8 for the lost slice of another lab's partial push

**Found by** the simulation, seed 9000230002037.

**How it showed.** A lazy clone's `sync` reported corruption, and saved nothing, although one server was intact and no saved data was lost.

**Cause.** The other server alone had a partial push, and lost one of its slices. A full clone downloads that slice in its fetch, and then uses only the intact server. A lazy fetch reads only the commit, so the merge met the loss, and failed.
Each sync did so until some maintenance step had taken the head off that server.

**Fix.** If a lazy merge of a sync or pull finds no intact copy of an object while the servers' heads differ, the command runs one healing step and starts again, once. The step is the existing one, which finds that the head cannot be copied.

**Considered.** The second fetch could download the slices of the differing heads, as a full clone does. Below a deferred history, nothing bounds that walk.

**Cost.** A command that needs a value which both servers have lost also runs that step and a second attempt before it fails, if any heads differ. A clone with a read-only key still fails until another one has run a step.

**Test.** `TestLazyMergeSucceedsIfTheOnlyServerOfAPartialPushHasLostAPart`. The seed passes with the fix.

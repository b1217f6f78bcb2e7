# SM4: a push reports no progress while its missed push is being copied

**Found by** the simulation, in seed 900017223 at 5c5f486.

**How it showed.** Without faults, a `sync` exited 5 with "no progress for 8s", while its own replication was appending to the lagging server.

**Cause.** Another client held the lease. After the retry timeout the push ran one step of 30 s without it, and then excluded the server although
that step had ended with work left.

**Fix.** The push continues while its steps end with work left, within the limit of one minute for all steps.

**Test.** `TestPushContinuesAReplicationThatMakesProgress` fails without the fix. The seed passes at 5c5f486 with it.

**Cost.** A push behind a longer backlog can take 30 s more before it exits 5. The healthy server has its commit meanwhile.

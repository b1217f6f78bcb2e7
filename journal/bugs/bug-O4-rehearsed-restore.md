# O4: the intact server counts as the lost one

**Found by** the tester of the operator's tools.

**How it showed.** A server was restored from a copy on which `repair` had run. A new clone exited 0 with an old value.

**Cause.** Any later epoch superseded the position that the other server had recorded.

**Fix.** It does so only if the other server has recorded that loss, or if this record has had every head of the other one.

**Test.** `TestEpochOfARehearsedRestoreDoesNotOutrankTheIntactServer` fails on 0.3. The script passes.

**Cost.** In that state a load reads both records whole. Both servers go out of service until they are healed.

**Tried.** Positions alone cannot tell this from a peer that is restored to before a real repair. That took both out of service, and failed
`TestEachServerKeepsTheReflogAndDatesThroughRepairs`; hence the comparison of heads.

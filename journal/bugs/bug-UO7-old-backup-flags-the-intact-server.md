# UO7: restoring one server from an old backup takes the intact server out of service too (one case open)

**Found by** the second tester of the operator's tools. It is a regression of O4's fix.

**How it showed.** The backup was older than the other server's replacement. Every lab exited 8 until both servers had been hashed.

**Cause.** To tell that from a rehearsed restore, the other record had to have had each head of the backup exactly. A later push, or the repair of
release 0.2, brings a head only as an ancestor.

**Fix.** Such a head may also be an ancestor of its branch there. The check reads the commits from that server, so it needs no clone.

**Tests.** `TestRestoreOfAnOldBackupLeavesTheOtherServerInService` fails without the fix.
`TestRehearsedRestoreThatLacksAFastForwardDoesNotOutrankTheIntactServer` checks that having the commit is not enough. The script passes.

**Cost.** Until the restored server has a new epoch, each load also reads the commits of those branches since the backup.

**Limit.** Both servers are still healed if the backup's record is corrupt, or has a head that the other server really lacks, such as a partial push that
was lost with its disk. The servers' files then do not show which of them has the saved heads.
So that refusal is the safe answer, but it is an outage that this history does not need. The expected failure,
`TestKnownIssueOldBackupWithALostPushTakesTheOtherServerOutOfService`, has the lost push, and checks that `repair` ends the outage. No test has the corrupt record.
An entry that arrives after the restore [no longer counts as corruption](bug-SM5-late-entry-flags-the-intact-server.md) here.
Seed 901158066 at ea4d92f reaches this limit with a push that the restored server accepts while the other is unreachable.

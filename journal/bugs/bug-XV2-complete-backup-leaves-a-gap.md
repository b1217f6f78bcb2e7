# XV2: a complete backup of one server leaves a gap (one case open)

**Found by** the tester of the fixes of restores.

**How it shows.** One server is restored from a complete backup, and the other is replaced later. The dates from each branch's last push to that restore exit 2.

**Cause.** The gap is recorded although the other server is intact. It is a regression of the fix of XO3.

**Fix.** A step records no gap if both servers have the same heads, and the other one has no unrecorded restore, no earlier loss and no push of release 0.1, which does not flag a missed move.

**Test.** `TestCompleteBackupOfOneServerLeavesNoGap` fails without the fix. `TestServerThatHasRecordedItsRestoreDoesNotConfirmABackup` guards the date of a lost push. The script passes.

**Cost.** One more request to each server in a step. The first step after such a restore reads the other server's whole record.

**What remains.** Otherwise the gap is still recorded, as it is by a rollback that comes first: `TestKnownIssueRestoredServerThatHasMissedAPushLeavesAGap`. If a server that lacks a push had
none, a restore of the other one before the replication would give a wrong date, which is worse than a refusal.

# SM5: a late entry on a restored server takes the intact one out of service

**Found by** the simulation, in seeds 900051023 and 900141849 at 2b23c67.

**How it showed.** A server was restored to before the other's replacement, and a seal from before the restore then arrived. Both servers left service.

**Cause.** That entry contradicts the restored record. The check of [UO7](bug-UO7-old-backup-flags-the-intact-server.md) took any contradiction for a
corrupt entry, which may hide a head that the other server lacks.

**Fix.** If the first contradicting entry references a durable position beyond its own offset, the file was shortened before it arrived. The heads are
then compared as if it had not arrived. So they are for any decodable entry if no corrupt one can precede it: all earlier bytes are valid
entries, or lie before a position whose running hash another entry has quoted. That covers a backup with the longer record.

**Test.** `TestLateEntryOnAnOldBackupLeavesTheOtherServerInService` fails without the fix. Both seeds pass at 2b23c67 with it.
`TestLateEntryOnALongerBackupLeavesTheOtherServerInService` was the expected failure. `TestLateEntryBehindUnconfirmedZerosTakesTheOtherServerOutOfService`
fails if the rule ignores the bytes between entries.

**Limit.** If the longer backup ends with a torn append that no later entry confirms, its bytes equal those of a corrupt entry. That is UO7's case of a corrupt backup.

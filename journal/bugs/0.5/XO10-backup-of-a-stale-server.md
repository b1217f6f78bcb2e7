# XO10: the backup of a server that is being filled counted as complete

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** The backup exited 0 and lacked saved pushes. Restored as the only one, it was admitted and verified with exit 0.
- **Cause.** Only the binary snapshot in `state` says that a server is out of service, and the server has no bkv to read it.
- **Fix.** The backup reads that snapshot with two regular expressions, before and after the copy, and needs the same epoch without a stale reason both times.
  The window rule is a back reference: an entry is accepted if the anchor in its body also ends less than 192 bytes before it. A name with its length byte refuses a retired or unadmitted directory too.
- **Cost.** No change of a program, a format or a request, so it also works beside release 0.5. The backup needs GNU `grep -P`, and each of its two reads takes 0.45 s for each MB of `state`.
- **Limits.** It checks no digest, and ignores an entry's second frame, so bit rot in the last entry can make it refuse, or use the previous one, as `TestKnownIssueManualBackupMissesAStaleReasonAfterBitRot` shows. No file shows a loss that no client has recorded on that server.
- **Tests.** `TestManualBackupFailsWhileTheServerIsOutOfService`, `TestManualBackupFailsIfTheServerLeavesServiceDuringIt`, and `TestManualBackupReadsTheSnapshotAsAClientDoes`, which compares the block with the decoder on void, torn and escaped entries.

| other option | why not |
|---|---|
| the last entry, without the window rule | a void entry, as of a paused client, would decide until the next snapshot |
| the backup refuses a directory with the file `return` | `--start` does not write it, and the return to service leaves it |
| a marker file from the admission to the return | release 0.5 neither writes nor removes it, and a late write would make every later backup fail |
| the admission reads the stale reason in the restored snapshot, or copies the marks first | that reports the loss at the restore, when the earlier backups are gone |

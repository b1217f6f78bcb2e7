# YP4: a server that release 0.3 has filled from a backup hides its gap (one case open)

**Found by** the tester of the fix of [XV2](bug-XV2-complete-backup-leaves-a-gap.md).

**How it showed.** One server was restored to before a saved push, the other was empty, and 0.3 ran `repair`. The date of that push gave an older value, also after the copy was replaced.

**Cause.** That release ignores `packs/restored`, so its copy has no gap. The fix of XV2 then took the copy as proof that the backup was complete.

**Fix.** A server that has ever lost data confirms no backup.

**Test.** `TestServerThatWasFilledFromABackupDoesNotConfirmIt` fails without the fix.

**What remains.** The copy's own record still gives the date, since it looks like that of an intact server: `TestKnownIssueEarlierRepairFromABackupLeavesNoGap`. No fix of that was tried. The
upgrade steps say to install 0.4 before a restore.

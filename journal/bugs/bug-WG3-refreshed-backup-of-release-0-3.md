# WG3: a refreshed backup of a clone of 0.3 undoes a revert

**Found by** the tester of the latest fixes of files.

**How it showed.** As in UW2, but `cp -r` or `rsync -r` had copied over an earlier backup.

**Cause.** That backup was born before the commit of its record, so it counted as the original.

**Fix.** Both kinds of evidence count from the last write of a lock file that only a copy writes.

**Test.** `TestRefreshedBackupOfRelease03HasNoVersions` fails without the fix, and the script passes with it.

**Cost.** None. A clone that `cp -a` moved under 0.3 still counts as a copy (WG4), and needs `--force` once: a backup that `rsync -a` refreshes has the same files.

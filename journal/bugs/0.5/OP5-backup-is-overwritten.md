# OP5, US2: a repeated backup overwrote the earlier one

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The second run replaced intact files with truncated ones, and exited 0.
- **Cause.** Only the first line depended on `mkdir`. Likewise, a repeated setup replaced the file with the keys of all labs, and a repeated seeding made a second store directory.
- **Fix.** The backup is written to `backup.partial.*`, and renamed once it is complete. The setup keeps existing files, and the seeding has one fixed name until it is installed.
- **Test.** `TestManualBackupIsCompleteAndIsNeverOverwritten`, `TestManualSetsUpAPair`.

# CN2, TL3: an export job deleted the instrument's files and another export's, and reverted edits

- **Found by** the independent check of 9dcd9345 (CN2), and an independent tester (TL3).
- **How it showed.** Once the clone had imported the directory, the job deleted files that its branch never had, and undid an imported edit. Two nested exports deleted and rewrote a file for ever.
- **Cause.** Imports and exports of one directory share a record, and the job accepted any recorded version.
- **Fix.** `Record.Followed` stores which export has had each key. A job deletes only those files. It replaces an imported version only if that was its own last value of the key, or the exported commit contains the import. The first alternative covers an edit that was approved by a cherry-pick. Release 0.5 stored no such fact, so a key that is deleted during the upgrade keeps its file.
- **Test.** `TestExportJobKeepsImportedFilesAndEdits`, `TestNestedExportJobsKeepEachOthersFiles`.

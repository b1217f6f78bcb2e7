# TS6: an exported file stayed `not saved` for good once its key had changed

- **Found by** a test of 8ab3b144: a replaced machine exports its files, starts its watcher, and an analyst then corrects or deletes a key.
- **Cause.** `status` proves an older version by the commit of its import. An export records no commit.
- **Fix.** The watcher searches the history once for such a version, and stores the commit from which it has found it. The file is saved once that commit is.
- **Rejected.** Recording the commit for each exported file, which enlarges every export. Storing the result as the version's origin, after which an export of an older commit would refuse to replace the file.
- **What remains.** A version that only another branch has stays listed, since this branch does not save it.
- **Test.** `TestExportedFileStaysSavedAfterAChangeOfItsKey`.

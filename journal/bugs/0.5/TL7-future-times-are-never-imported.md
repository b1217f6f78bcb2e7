# TL7: after the clock was set back, the watcher imported no earlier file

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** A file with a status change time in the future stayed unimported, with a healthy watcher.
- **Cause.** Its age was negative, and so below `min-age`.
- **Fix.** A file is also old enough once the watcher has seen it unchanged for `min-age`. It enters the stat cache once its metadata has been the same for 3 s.
- **Test.** `TestFileFromBeforeACorrectionOfTheClockIsImportedOnce`.

## A backlog of over 8,192 such files

- **Found by** a later test, with 30,000 files and `max-size`. The imports stopped at the first collection.
- **Cause.** A full table dropped each file that had reached `min-age`, as if it had been imported. After a collection, only a scan's second pass can import a file, and that found it young again.
- **Fix.** Such a file is dropped once an import no longer finds it, or after ten minutes, so that failing files cannot hold the table.
- **Test.** `TestFullTableKeepsAnOldFileUntilItIsImported`.

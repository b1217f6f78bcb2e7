# TL7: after the clock was set back, the watcher imported no earlier file

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** A file with a status change time in the future stayed unimported, with a healthy watcher.
- **Cause.** Its age was negative, and so below `min-age`.
- **Fix.** A file is also old enough once the watcher has seen it unchanged for `min-age`. It enters the stat cache once its metadata has been the same for 3 s.
- **Test.** `TestFileFromBeforeACorrectionOfTheClockIsImportedOnce`.

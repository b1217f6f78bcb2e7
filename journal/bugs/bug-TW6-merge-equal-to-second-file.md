# TW6: a merge whose result equals the second file

**Found by** the third tester of files.

**How it showed.** Every export of the first directory exited 1, although its import was merged and committed. Release 0.3 updated
the file.

**Cause.** A merge was recognized by a result that differs from the file.

**Fix.** The outcome says whether a rule ran.

**Test.** `TestImportMergedIntoAnotherFilesContentCountsAsCommitted` fails without the fix. The script passes.

**Cost.** None.

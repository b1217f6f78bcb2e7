# TF1: a record of 0.3 does not notice a replaced directory

**Found by** the tester of the file fixes.

**How it showed.** A restored backup was staged over a newer value.

**Cause.** Directory IDs were stored only above changed files.

**Fix.** The first import or export stores them for all recorded files.

**Test.** `TestRecordOfRelease03GetsDirectoryIDs` fails on the first fix. The script passes.

**Cost.** A directory that is replaced before that command is still trusted.

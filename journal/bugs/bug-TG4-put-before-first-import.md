# TG4: put before first import

**Found by** the second tester of the file fixes.

**How it showed.** `put --file` left a record of 0.3 without most directory IDs.

**Cause.** Only an import or export added the missing IDs, and only to an empty tree.

**Fix.** Whichever command stores the first ID stores all.

**Test.** `TestPutFileGivesRecordOfRelease03AllDirectoryIDs` fails without the fix. The script passes.

**Cost.** A subdirectory that is absent at that moment gets its ID only when one of its files changes.

# UL5: a file without a recorded version brings back a deleted key

**Found by** the tester of a lab's daily use.

**How it showed.** (a) A copy whose name had become NFD was added again after its key's deletion. (b) So was a file that an earlier import had
skipped as a conflict.

**Cause.** (a) Other forms of a name were looked up only in the staged tree and this directory's record. (b) A skipped file left no trace.

**Fix.** (a) The committed tree and every record are searched too. (b) A file that an import skips, for any cause but `--exclude`, or that an export
keeps, gets an unknown version if it has a key and no version.

**Test.** Each of the five cases of `TestUnrecordedFileRestoresNoDeletedKey` fails without the fix. The script passes.

**Cost.** Two lookups for each skipped file.

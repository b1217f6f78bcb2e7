# XL12: a merge with an overwritten import lets `export` destroy a line

**Found by** the tester of the clients.

**How it showed.** A `put` replaced a staged log before its commit. The log grew, and after `import`, `commit` and `export` a line was in no commit and no file.

**Cause.** The overwritten version was the base of the rule's merge, so its new line counted as deleted by the key.

**Fix.** Such a file is a conflict, whether the `put` is committed or not, unless merging that import again changes nothing.

**Test.** `TestEditAfterAnOverwrittenImportConflicts` fails without the fix, and the script passes with it.

**Cost.** One more merge for such a file.

# YF8: after exports of prefixes, a new sibling directory restores a deleted key

**Found by** the tester of the last fixes of clients.

**How it showed.** As XN6, without `--strip-prefix`.

**Cause.** The sibling took the time of its parent's first export.

**Fix.** No directory takes the time of another. A first fix, which recorded a time for each exported prefix, caused YH4.

**Test.** `TestExportsOfPrefixesRestoreNoDeletedKeyOfASibling` fails without the fix.

**Cost.** The first import of a subdirectory of an export searches the history for its new files. An offline lazy clone then waits for its retry timeout, and warns.

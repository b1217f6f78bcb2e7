# YF8: after exports of prefixes, a new sibling directory restores a deleted key

**Found by** the tester of the last fixes of clients.

**How it showed.** As XN6, without `--strip-prefix`.

**Cause.** The sibling took the time of its parent's first export.

**Fix.** An export also records the time for the subdirectory that its prefix names.

**Test.** `TestExportsOfPrefixesRestoreNoDeletedKeyOfASibling` fails without the fix.

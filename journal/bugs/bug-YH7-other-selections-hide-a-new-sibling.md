# YH7: other selections of an export still hide a new sibling directory

**Found by** the tester of the corrections of import.

**How it showed.** As YF8, with `--match` or a prefix that does not name the sibling.

**Cause.** It still took the time of its parent.

**Fix.** That of [YF8](bug-YF8-export-of-a-prefix-hides-a-new-sibling.md).

**Test.** `TestExportsOfPrefixesRestoreNoDeletedKeyOfASibling` fails without the fix.

# YH4: an export prefix without a key lets a first import restore a deleted key

**Found by** the tester of the corrections of import.

**How it showed.** `import` exited 0. It was a regression of the first fix of YF8.

**Cause.** The export recorded a time for a directory that it had not used.

**Fix.** That of [YF8](bug-YF8-export-of-a-prefix-hides-a-new-sibling.md).

**Test.** `TestExportsOfPrefixesRestoreNoDeletedKeyOfASibling` fails without the fix.

# YS1: a user whom a file's ACL denies can read it from `.bkv`

**Found by** the tester of the fixes of XU1 to XU9.

**How it showed.** `import` left a group-readable `.bkv` open. It was a regression of the fix of XU3.

**Cause.** Only the entries of `.bkv` were examined.

**Fix.** A user whom the file denies closes `.bkv`, unless that denies the user too.

**Test.** `TestAccessControlListsAreComparedByTheirReaders` fails without the fix.

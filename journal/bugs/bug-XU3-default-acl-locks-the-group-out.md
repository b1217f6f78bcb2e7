# XU3: a default ACL for the clone's own group locks that group out

**Found by** the tester of the last fixes.

**How it showed.** An import closed `.bkv` although the file admitted the same users. It was a regression of the fix of XT4.

**Cause.** Only the existence of an ACL was tested.

**Fix.** The two lists are compared.

**Test.** `TestEqualAccessControlListsKeepACloneOpen` fails without the fix.

**Cost.** None.

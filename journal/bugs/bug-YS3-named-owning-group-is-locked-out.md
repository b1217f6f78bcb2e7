# YS3: an import locks out a group that the ACL of `.bkv` names

**Found by** the tester of the fixes of XU1 to XU9.

**How it showed.** The file belonged to that group, with mode 0660 and no ACL.

**Cause.** The owning group did not match a named entry with its ID.

**Fix.** It counts as a named group in both lists.

**Test.** `TestAccessControlListsAreComparedByTheirReaders` fails without the fix.

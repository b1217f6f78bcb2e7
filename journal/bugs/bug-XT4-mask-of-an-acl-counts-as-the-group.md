# XT4: the mask of an ACL counts as the group's access

**Found by** the second tester of the fixes of clients.

**How it showed.** An export into a directory with a default ACL was readable by that list's users. An import of a private file left `.bkv` open if either had an ACL.

**Cause.** As in [XN4](bug-XN4-mask-of-an-acl-opens-an-export.md).

**Fix.** With an ACL, such an export has mode 0600, and such an import closes `.bkv` to all but its owner, unless the file admits the same users.

**Test.** `TestExportIntoADirectoryWithADefaultAccessControlListIsPrivate` and `TestAccessControlListDoesNotKeepACloneOpen` fail without the fix.

**Cost.** None.

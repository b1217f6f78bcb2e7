# XN4: an export from a clone with an ACL is readable by its group

**Found by** the tester of the fixes of merges and clients.

**How it showed.** An ACL shared `.bkv` with one user, and exported files got mode 0640. It was a regression of the fix of XL3.

**Cause.** The group bits of such a mode are the ACL's mask.

**Fix.** A clone with an ACL exports with mode 0600, unless every user can read it.

**Test.** `TestExportOfACloneWithAnAccessControlListIsPrivate` fails without the fix, and the script passes with it.

**Cost.** An import of that export closes the clone, as any private file does.

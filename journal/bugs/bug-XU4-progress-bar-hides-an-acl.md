# XU4: with a progress bar, the ACL of the input is ignored

**Found by** the tester of the last fixes.

**How it showed.** On a terminal, an import of private JSON Lines with an ACL left `.bkv` open.

**Cause.** The reader that counts the bytes had no file name.

**Fix.** It has one, and any reader's name is used.

**Test.** `TestAccessControlListOfAWrappedFileClosesAClone` fails without the fix.

**Cost.** None.

# WG1: a lazy clone skips every new file while its record has none

**Found by** the tester of the latest fixes of files.

**How it showed.** A lab imported its still empty directory, and went offline. Each daily import then exited 9.

**Cause.** The fix of KB18 took a record without files for a first import, and a failed search records nothing.

**Fix.** Only the first use of a directory searches for every new file. An export of no key now creates the record too.

**Test.** `TestFileThatFollowsTheUseOfAnEmptyDirectoryNeedsNoSearch` fails without the fix, and the script passes with it.

**Cost.** None.

# TF3: a recreated parent directory stops the daily import

**Found by** the tester of the file fixes.

**How it showed.** A growing log was a conflict on every day.

**Cause.** A replaced directory invalidated everything below it.

**Fix.** The innermost existing directory with a recorded ID decides.

**Test.** `TestDirectoryKeepsVersionsUnderNewParent` fails on the first fix. The script passes.

**Cost.** None.

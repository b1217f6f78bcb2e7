# TG3: moved back subdirectory

**Found by** the second tester of the file fixes.

**How it showed.** A directory that was moved back undid a revert, if its name ended its prefix.

**Cause.** As for TG2.

**Fix.** As for TG2.

**Test.** `TestSubdirectoryExportedUnderAnotherPathIsNoEdit` fails without the fix. The script passes.

**Cost.** None.

# TG1: discarded deletion

**Found by** the second tester of the file fixes.

**How it showed.** A restored backup undid a commit after a discarded `import --delete`.

**Cause.** The fix of TF8 removed the directory's ID while the deletion was only staged.

**Fix.** The ID stays, and is marked as deleted. The mark applies only to files that are recorded as absent.

**Test.** `TestDiscardedDeletionKeepsDirectoryID` fails without the fix. The script passes.

**Cost.** None.

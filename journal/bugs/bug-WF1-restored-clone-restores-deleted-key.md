# WF1: an import into a restored clone brings back a deleted key

**Found by** the fixer of files, from a lead of a tester.

**How it showed.** A file was first imported after the clone's backup. The restored clone pulled its key, and imported with `--exclude` for that file. After the key's
deletion, the next import added it again, with exit 0.

**Cause.** A restore made the recorded versions unknown, but a file without one still counted as new.

**Fix.** A restore also renews the record's creation time, so the history is searched for each file that existed by then, as in [KB18](bug-KB18-unseen-history.md).

**Test.** `TestImportIntoARestoredCloneRestoresNoDeletedKey` fails without the fix.

**Cost.** One search of the history after a restore.

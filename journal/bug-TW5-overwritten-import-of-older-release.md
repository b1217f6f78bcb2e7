# TW5: an overwritten import that release 0.3 staged (partly open)

**Found by** the third tester of files.

**How it showed.** Release 0.3 staged an edited file. After `put`, `commit` and `export` of this release, the edit was in no file
and no commit.

**Cause.** Release 0.3 recorded no merge results, so the fix of TG8 counted any committed value but the previous one as containing
the import.

**Fix.** The first write of this release takes the staged value as the import's result, before it changes that value.

**Test.** `TestExportKeepsOverwrittenImportOfRelease03` fails without the fix. The script passes.

**Cost.** One lookup in the record for each batch.

**Open.** If release 0.3 ran the `put` too, its value looks like a merge's result, and the export replaces the file, as 0.3 does.
Keeping every such file would bring TG8 back. Checking whether the key has a rule would narrow the case; that was not tried.
Commit before upgrading. `TestKnownIssueImportThatRelease03OverwroteIsReplaced` is expected to fail.

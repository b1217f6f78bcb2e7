# TW5: an overwritten import that release 0.3 staged

**Found by** the third tester of files.

**How it showed.** Release 0.3 staged an edited file. After `put`, `commit` and `export` of this release, the edit was in no file
and no commit.

**Cause.** Release 0.3 recorded no merge results, so the fix of TG8 counted any committed value but the previous one as containing
the import.

**Fix.** Before its first change, this release checks each such import: the staged value contains it only if the key's rule merges the file
into that value without changing it. That also covers a `put` of release 0.3, which the first fix took for a merge.

**Test.** `TestExportKeepsOverwrittenImportOfRelease03` fails without the fix, and `TestExportKeepsImportThatRelease03Overwrote` was the expected
failure. `TestTableThatRelease03ImportedIsReplacedOnlyIfItsEditIsCommitted` covers both results. The scripts of TW5 and TG8 pass.

**Cost.** One lookup in the record for each batch. If a merge cannot be repeated, `export` keeps the file.

**Second fix.** If release 0.3 had also committed the `put`, its record no longer had the file's previous version, and the export replaced the file. Now a version
that 0.3 has recorded is replaced or deleted only if the record's commit, one of its 1,000 newest ancestors or the current commit has it.
`TestExportKeepsImportThatRelease03OverwroteAndCommitted` was the expected failure, and `TestExportReplacesOutdatedFileOfRelease03` covers the ancestors.

**Its cost.** That record equals the one of an import that 0.3 merged and committed, so such a file is kept too, until one `export --force`.

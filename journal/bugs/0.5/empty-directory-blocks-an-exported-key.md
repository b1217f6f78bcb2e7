# An empty directory blocked the exported key of its name

- **Found by** an independent test, as a lead. Killed exports left an empty directory in 113 of 700 rounds, and a user who moves a file away does so too.
- **How it showed.** Once the branch had a key of that name, the export failed until a person removed the directory.
- **Cause.** `--delete` removed only the directories that it had emptied itself.
- **Fix.** With `--delete`, and so in a watcher, a directory that has no file at any depth gives way to the key. It is removed with `rmdir`, which deletes no file and no mount.
- **The first fix went too far (YM2).** An independent test showed that a job removed an instrument's own spool directory. A job now removes only directories under which an export has had a key.
  One that a killed export has created before it recorded anything is still reported.
- **Rejected.** Removing every empty directory, which an instrument may need. Removing those of a killed export, in which a concurrent one may be about to write.
- **Test.** `TestExportJobReplacesOnlyADirectoryWithoutFiles`.

# A directory that was renamed between NFC and NFD made its changed files conflict

- **Found by** an independent test, as a lead.
- **How it showed.** After the rename and an append, `import` exited 9, and a watcher never saved the file.
- **Cause.** The keys stay the same, but the expected marker belongs to the path. The new path had none, so the directory was neither valid nor recreated.
- **Fix.** A recorded directory whose path has no binding counts as recreated, under the same checks of its marker, its keys and their history. So a watcher commits the file.
- **Unchanged.** `bkv import` reports the conflict, as it does for every renamed directory. A skipped file is reported by the form of its key, so `status` lists it as unimported.
- **Rejected.** Moving the binding to the new path. An older copy that returns under the old name would have to be told apart.
- **Test.** `TestDirectoryInAnotherNormalizationFormIsRecreated`.

# XL1: the first import of a sibling directory restores a deleted key

**Found by** the tester of the clients.

**How it showed.** After `import data/calibration --prefix calibration/`, a new copy of old files was imported as `data/results`, with that prefix. A deleted key returned, with exit 0.

**Cause.** Both directories have the record of `data`, and the files were younger than it, so the search of [KB18](bug-KB18-unseen-history.md) was omitted.

**Fix.** The history is also searched if no file under the import's prefix is recorded. `TestFirstImportOfASiblingDirectoryRestoresNoDeletedKey` fails without that, and the script passes with it.

**Cost.** A lab that imports a new directory each day pays for that search each day, and an offline lazy clone waits for its retry timeout.

**Not fixed.** If the search fails, those files are staged with a warning. Offline, the clone cannot tell whether the key was deleted or never existed, and a refusal would stop such a lab
each day. `TestKnownIssueOfflineImportOfASiblingDirectoryRestoresADeletedKey` is the expected failure.

**Review.** A choice, not an impossibility. A conflict is safe in both histories, and an unrelated new directory gets one. The warning is no fix. The page first
said that the two clones have the same bytes, but their hashes differ.

**Attempt, not kept.** With that refusal, the test's first directory, whose key never existed, is refused too. So a lazy lab that imports a new directory each day would commit
nothing during an outage, and need `--force` every day once it lacks the trees of 10,000 commits. `--force` turns off every other check of an import.

**Ended after 0.4.** A failed search is a conflict for every file that needs one, and `--add-new` accepts them. `TestOfflineImportOfASiblingDirectoryRestoresNoDeletedKey`.

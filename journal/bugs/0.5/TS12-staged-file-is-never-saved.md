# TS12: after the advice for a conflict, a file was never saved, and its import was healthy

- **Found by** a test of 8ab3b144, which ran the advised `bkv put KEY --file FILE` beside a watcher.
- **Cause.** That only stages the value. A scan compares files with the staged tree, and commits only its own changes.
- **Fix.** The advice includes the commit. A scan fails for each file whose version is staged and not committed, as it does for a changed file whose key has a staged change.
- **Rejected.** Committing that value, which may be one part of a change that a person is still preparing.
- **Test.** `TestFileWhoseValueIsOnlyStagedFailsTheImport`.

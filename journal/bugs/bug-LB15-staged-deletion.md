# LB15: `import` undoes a staged deletion

**Found by** the tester of one lab machine.

**How it showed.** After `rm`, the unchanged file added its key again.

**Cause.** `findBase` exempted staged deletions on purpose.

**Fix.** A staged deletion is a change like any other.

**Test.** `TestStagedDeletionSurvivesImport` and `TestFileWhoseImportWasDeletedIsKept` fail on 0.3. The script passes. Two cases of
`TestDiscardedImportIsStagedAgain` asserted the exemption, and were replaced by these.

**Cost.** `rm --prefix` before an import no longer forces it; use `import --force --delete`.

# TO3: repairing a restored server copies all of its data again

**Found by** the tester of the operator's tools.

**How it showed.** After a restore to before the other server's replacement, `packs/` doubled.

**Cause.** A refilled record has no early peer position, so every slice counted as committed after the restore.

**Fix.** A push that the other server replayed together with a lost position also precedes the restore.

**Test.** `TestRestoreToBeforeTheReplacementOfTheOtherServerCopiesOnlyWhatIsMissing` fails on 0.3. The script passes.

**Cost.** The repair of a restored server reads the other record once more.

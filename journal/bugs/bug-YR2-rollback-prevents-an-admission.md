# YR2: a complete backup gets no admission once its marker is deleted

**Found by** the tester of the fix of [PR5](bug-PR5-complete-backup-gets-no-admission.md).

**How it showed.** As PR5, if a rollback, or a `repair` while the other server was down, preceded the complete repair.

**Cause.** Both delete `packs/restored`, which the admission needed.

**Fix.** `repair` also takes the cursor `recorded-restore` as evidence. The cursor `repaired-restore` limits that to one repair.

**Test.** `TestRepairAdmitsACompleteBackupAfterARollbackHasDeletedItsMarker` fails without the fix. Both variants of the script pass.

**Cost.** Up to two more reads on each server in a `repair`.

# YF2: a log conflicts after a `put` that has kept a forced import

**Found by** the tester of the last fixes of clients.

**How it showed.** The next import exited 9. It is a regression of the fix of YS5, which stays because YS5 gave a wrong file.

**Cause.** An unknown earlier version is always a conflict.

**Fix.** The key's committed value was taken for that version. That guess caused YH1, YH2 and YH6, and is undone.

**Test.** `TestKnownIssueLogConflictsAfterAPutHasKeptAForcedImport` is the expected failure.

**Ended after 0.4.** `put` refuses a key with a staged import, so the import gets its own commit. `TestEditMergesAfterACorrectionOfAForcedImport`.

# UO2: a replacement that is filled from a backup gets no admission

**Found by** the second tester of the operator's tools.

**How it showed.** A lab's maintenance healed the backup at its new address before the operator's `repair`. The old server started again, and a
lab that had missed `set-url` saved its pushes there.

**Cause.** Only the repair command recorded an admission, and only after the epoch had started.

**Fix.** That of [TS5](bug-TS5-retired-server-still-returns.md): every epoch after a loss admits one directory, before it starts.

**Test.** `TestCopyThatMaintenanceHasHealedRetiresTheOriginal` fails without the fix. The script passes.

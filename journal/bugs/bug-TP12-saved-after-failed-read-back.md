# TP12: `status` says saved after a push has failed its read-back

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** The repeated push exited 5 because a server could not return the value, and `status` said saved.

**Cause.** `status` looked at the unchecked uploads, but not at the commits that still needed a read-back.

**Fix.** It looks at both.

**Test.** `TestHealedPartialPushIsUnsavedUntilItIsReadBack` fails without the fix. The tester's script passes.

**Cost.** A partial push that healing has completed counts as unsaved until the next sync.

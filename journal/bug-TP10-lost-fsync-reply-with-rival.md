# TP10: a failed fsync with a lost reply stays unnoticed if another lab pushes meanwhile (open)

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** Both pushes exited 0. After the eviction a new clone exited 8. On a busy remote this is the usual case of KB14.

**Cause.** The other entry separates the append from its repetition, so the running hash depends on the first copy.

**Fix.** None in formats 1 and 2. The writer sees that separation after one lost reply in twenty, nearly always without any failed fsync,
and the rival may already have exited 0. See KB14 for the argument.

**Test.** `TestFailedSyncWithALostReplyBeforeAnotherEntry` is the expected failure. The tester's script still fails.

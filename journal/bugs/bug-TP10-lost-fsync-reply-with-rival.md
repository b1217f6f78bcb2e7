# TP10: a failed fsync with a lost reply stays unnoticed if another lab pushes meanwhile

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** Both pushes exited 0. After the eviction a new clone exited 8. On a busy remote this is the usual case of KB14.

**Cause.** The other entry separates the append from its repetition, so the running hash depends on the first copy.

**Fix.** After the barrier behind a repetition, the writer scans the record. If replay applies a repeated entry more than once, it appends
those frames and their offsets to `packs/lengths-copies-N`. A read of `lengths` that finds zeros there uses them. This also covers appends of several entries.
A copy needs the anchor of that barrier, so it cannot apply to a restored record. An earlier release ignores copies and may heal the record without them;
a session then ignores them too, as the later entries contradict them.

**Tests.** `TestFailedSyncWithALostReplyBeforeAnotherEntry`, `TestPushOfARivalSurvivesAFailedSyncWithALostReply` and
`TestFailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition` fail if no copy is stored. The tester's script passes.

**Cost.** After a lost reply, one pipelined read of the tail. If the copies are separated, one more round trip with four small appends.

**Tried.** Choosing between copies and zeros only in a whole replay made `verify` report a loss after such healing, as its scan used the copies.
`TestRecordThatWasHealedWithoutEntryCopiesStaysInService` shows that.

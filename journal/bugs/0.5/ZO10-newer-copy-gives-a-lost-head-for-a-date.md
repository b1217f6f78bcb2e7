# ZO10: a second offsite copy gave a head that a rebuild from the first had lost

- **Found by** an independent tester of the operator's tools.
- **How it showed.** The pair was rebuilt from the older of two copies. For a date before the lab had pushed its head back, the newer copy gave that head with exit 0.
- **Cause.** A copy [extends](copy-gives-a-lost-head-for-a-date.md) only the loss of a restore. That of a rebuild ends at once, and its order precedes the moves that only the newer copy has.
- **Fix.** A copy that inherits the loss of a replacement, and whose own time is later than its start, adds the loss of a restore at that time. The copy from which the pair was rebuilt does not.
- **Cost.** That copy refuses the dates of each branch until its next push, as after a restore. A head that it has only from a run that was not complete, and so has not advanced its time, is not noticed.
- **Test.** `TestCopyRefusesTheDatesAfterARebuildFromAnOlderCopy`. `TestKnownIssueCopyGivesALostHeadOfAnIncompleteRunForADate` is expected to fail. No fix of that case was attempted.

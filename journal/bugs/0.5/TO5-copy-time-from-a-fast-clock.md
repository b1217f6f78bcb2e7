# TO5: one run under a fast clock made a copy answer later dates wrongly

- **Found by** an independent tester, on 9dcd9345.
- **How it showed.** `main@{DATE}` on the copy gave an old head with exit 0, until real time had passed that reading.
- **Cause.** A copy on the copier's own disk has only one clock, and the stored time could only rise.
- **Fix.** The time is at most that of the newest file of the source, and each complete run replaces it. Writing a file to read the source's clock would end the promise of read-only access, and any slack after the newest file would leave wrong answers within it. The cost is two listings on each server of the source. The copy of an idle source also refuses the dates after its last push or heartbeat, so three tests now send a heartbeat before they copy.
- **Test.** `TestCopyUnderAFastClockGivesNoOldHeadForALaterDate`.

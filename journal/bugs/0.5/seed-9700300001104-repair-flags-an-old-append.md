# A repair exits 0, and takes a repaired server out of service again (open)

**Found by** the simulation, seed 9700300001104.

**How it showed.** `repair` exited 0, and `verify` then reported that the second server's repair had not finished. That server had all data.

**Cause.** A fetch had copied a snapshot to the second server after a restore in place, and another restore removed that append. The clone's stored state still had its position, which the repair's own session does not update.
After the return to service, the clone's last transfer found the first server's new directory, and learned the new epochs there. It then missed its append on the second, and `finishStateView` dated that loss to the epoch that the server showed.
The flag changes no result of an operation. Without the first server's new directory the test's scenario passes, and a second `repair` ends it.

**Not tried.** Dropping the stored position in `state` when the member's epoch changes. That position is also the evidence of a second loss, so the change needs a long run.

**Test.** `TestKnownIssueRepairFlagsAServerForAnAppendOfAnEarlierEpoch`.

# N33: a sync copied its branch's whole backlog before it exited

- **Found by** the independent check of 9dcd9345.
- **How it showed.** On 60 KB/s, a sync of one key took 350 s beside a server that lacked 21 MB.
- **Cause.** c930eac9 had exempted syncs from a push's 75 s. The other syncs of a branch wait for the one that copies, so that bound made them all partial on a backlog that needed 117 s.
- **Fix.** The pushes of one sync, including those as a leader, share a bound of 150 s. A bound for each push would add up over its rounds. The next sync or maintenance continues with the missing slices.
- **Cost.** Those 21 MB now take three syncs, of which two exit 5, and 25 MB on the link, since each repeats the slices that were in transit.
- **Test.** `TestSyncLeavesTheRestOfALongBacklogToLaterOnes`.

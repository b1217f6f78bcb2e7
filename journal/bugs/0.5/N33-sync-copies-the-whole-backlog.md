# N33: a sync copied its branch's whole backlog before it exited

- **Found by** the independent check of 9dcd9345.
- **How it showed.** On 60 KB/s, a sync of one key took 350 s beside a server that lacked 21 MB.
- **Cause.** c930eac9 had exempted syncs from a push's 75 s. The other syncs of a branch wait for the one that copies, so that bound made them all partial on a backlog that needed 117 s.
- **Fix.** The pushes of one sync, including those as a leader, share a bound of 2 minutes, after which they start no further run of slices. A bound for each push would add up over its rounds. The next sync or maintenance continues with the missing slices.
- **Wrong guess: cancel the copy, as a push does.** Each sync then discarded the run in transit, of up to 2 MiB. The 21 MB took 25 to over 26.7 MB, and a link below 14 KB/s would never complete a run.
- **Cost.** Those 21 MB now take three syncs, of which two exit 5.
- **Test.** `TestSyncLeavesTheRestOfALongBacklogToLaterOnes`.

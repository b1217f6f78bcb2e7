# A listing showed merged `recovered/` branches when an outage began during it

**Found by** the history checker, in [a history with partitions](history-export-has-an-extra-entry.md).

**How it showed.** `ls-remote` of one server exited 0, and listed four `recovered/` branches, of which `main` contained at least one.

**Cause.** A partition began 6 s after the listing, which ended one retry timeout later. It had read the refs, and was walking the history
to find the merged branches. That walk dropped every error, so that corrupt history would not stop a listing, and so it dropped the outage too.

**Fix.** Only corrupt or missing history keeps such a branch. Any other error fails the listing, or restarts it after a change of the snapshot.

**Test.** `TestOutageDuringAListingShowsNoMergedRecoveredBranch` cuts one or both servers after each number of reads.

**YP9, a regression.** An independent tester had one server down, and corrupt history on the other. A reader returns the first one's outage for such bytes, so the listing exited 6 without any ref, instead of 5.
An outage now fails it only if a server has failed during the walk. The test is `TestListingOfOneServerKeepsARecoveredBranchOnlyForCorruptHistory`.

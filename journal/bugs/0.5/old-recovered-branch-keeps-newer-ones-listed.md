# An old recovered branch keeps newer ones in a listing (open)

**Found by** `bkv-bench history --sftp --agents --duration 120s --corpus DIRECTORY --disk-loss --self-heal --with partitions,services`, seed 3737285934.

**How it shows.** `ls-remote` listed two `recovered/` branches that `main` had merged about 370 commits earlier. Nothing is lost, and merging them again changes nothing.

**Cause.** A listing reads the history of all recovered branches in one walk, down to the oldest, and discards all of it above 1 MiB. Two other branches were 970 commits old.

**Not attempted.** It was found by the final check, when there was no time left to repeat that. The fix to try is to walk again after that limit, from the newest branch on, until one exceeds it.

**Test.** `TestKnownIssueOldRecoveredBranchKeepsANewerOneInTheListing`.

# ZS2: a discarded commit of an interrupted push fails later pushes (open)

**Found by** the simulation, seed 901458652 of release 0.4.

**Cause.** A lazy clone keeps the head of each unsaved upload in its server state. `repair` discards that commit if it is corrupt and no ref needs it, but
the store still lists it. `selectAncestors` then reads it to decide whether the upload belongs to the pushed history, and the server has no copy.
Nothing is lost, but each push to that server fails until the clone is replaced.

**Not tried.** Taking an unreadable head as unrelated would skip the read-back of an upload that may be an ancestor.

**Test.** `TestKnownIssueDiscardedCommitOfAnInterruptedPushFailsLaterPushes`.

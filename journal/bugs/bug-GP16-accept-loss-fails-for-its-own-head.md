# GP16: `--accept-loss` exits 8 for its clone's earlier head behind a gap (open)

**Found by** the harsher variant of the simulation of GP11.

**How it showed.** Three of 1,000 seeds ended with that error, and a fourth with two remaining problems, whose cause is not established. In all four, each server
had every intact commit, whole and on a ref, a new clone read them, and a second `--accept-loss` exited 0.

**Cause.** Probably, the gap hides that the branch includes the lazy clone's lost head, so the final fetch tries to push it back.

**Why it is open.** It was diagnosed too late for a tested fix, and none was tried.

**Test.** `TestKnownIssueAcceptLossFailsForItsOwnHeadBehindAGap` is the expected failure.

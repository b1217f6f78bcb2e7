# GP15: `--accept-loss` reads the corrupt copies of a lost object hundreds of times (open)

**Found by** the simulation, in seed 3000000801804.

**How it showed.** With code that was never committed, the command exceeded the simulated hour. At f5a1ca0 it takes 778 s, and at a later commit 1,124 s, with the right result.

**Cause.** Nothing remembers that a download has found no intact copy. Each check or rebuild of a commit that needs the object asks again, and reads every
copy on both servers twice, one after the other. In the later run, each of 13 corrupt records was read 320 to 420 times.

**Why it is open.** It only costs time. A cache of failed downloads was not built: a stale entry would give up an object that another clone has restored meanwhile.

**Test.** `TestKnownIssueAcceptLossRereadsALostObjectForEachCommit` is the expected failure.

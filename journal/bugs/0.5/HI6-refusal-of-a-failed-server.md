# HI6: a branch push fails as a "new tag"

**Found by** the independent check of 9dcd9345.

**How it showed.** One server showed a diverged head, and then failed. The push exited 6 with `the new tag "heads/main" needs both servers`.

**Cause.** The other server honoured that refusal, but the verdict skipped the failed server. An error in the comparison also counted as a divergence.

**Fix.** The verdict counts every refusal that was read. A failed comparison is none.

**Cost.** None.

**Tests.** `TestServerThatFailsAfterShowingADivergedHeadRefusesThePush`.

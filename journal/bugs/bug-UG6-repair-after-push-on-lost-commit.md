# UG6: after a push on top of a lost commit, `repair` exits 8

**Found by** the tester of accepted losses.

**How it showed.** After the sync of UG5, `repair` in another clone exited 8, although nothing new was lost.

**Cause, fix and test.** Those of UG5.

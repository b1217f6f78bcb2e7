# OP8, US4: copying back after an accepted loss exited 0 without the values

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The branch had the right head, and `get` exited 8.
- **Cause.** Equal heads ended the copy, and its walk skipped the slices that the destination listed as replaced.
- **Fix.** After the refs, the copy runs a salvage that reads from the source, if that has a listed object which the destination lacks. An emptied tag returns to its commit.
- **Test.** `TestCopyRestoresAValueThatBothServersHaveLost`, `TestCopyRestoresServersThatWaitForALostHead`.

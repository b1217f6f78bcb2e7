# RS2: a lazy `status` prints a lower bound as the number of unsaved commits

**Found by** a tester, as a lead, and reproduced by the fixer of hangs.

**How it showed.** For a second remote that had a longer branch, a lazy clone printed "21 commits not saved", and a full clone 81.

**Cause.** The bound of [UF1](bug-UF1-lazy-status-counts-too-few.md) is a difference of generations, which a longer branch makes negative.
The documents called it exact for a linear history.

**Fix.** The message says "At least", and the documents state when the bound is exact. The number itself needs the deferred commits, and `status` contacts no
server. The time is 1970, so the monitoring check fails as it should.

**Test.** `TestStatusPrintsALowerBoundAsOne` fails without the fix.

# YG4: a torn append of `repair` leaves the branch at a refused push

**Found by** the tester of the fixes of GP11, XS3 and XS5.

**How it showed.** With `--abort-rate 0.05`, 9 of 60 repairs of the case of XS5 ended so.

**Cause.** Any gap after the repair's epoch counted as a lost return to service.

**Fix.** A gap counts only if a further epoch follows it.

**Test.** `TestHeadThatMayHaveBeenSavedHasNoSavedRival` fails without the fix. The script passes.

**Cost.** None.

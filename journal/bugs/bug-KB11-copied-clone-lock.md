# KB11: a copied clone's lock lets a rollback truncate saved data

**Found by** the review of the closure check.

**How it showed.** With a wrong checkpoint, the rollback of a copied clone's push truncated a value that the other copy had saved.

**Cause.** The lock had the pack lengths of the copy's last push, but the newest record offset. The replay that confirms a truncation
therefore missed the other copy's entries.

**Fix.** The offset is stored with the lengths, and dates from before the push that set them.

**Test.** `TestLockOfACopiedClonePrecedesThePushesOfTheOtherCopy` fails on 0.3. The script passes. Two tests in `truncation_check_test.go`
now set the offset themselves, with the same checks.

**Cost.** If more than 4 MiB of entries have followed a clone's previous push, only `maintain` and `repair` truncate its abandoned one.

# Seed 7000121000369: a series of steps sends 400 requests for each batch of the scrub

**Found by** the simulation, with `MaxStepDuration` lowered to 100 ms and `HashBatch` to 8 KiB.

**How it showed.** One `maintain --step` sent over 150,000 requests in 575 s.

**Cause.** I first guessed a loop, and then a schedule that a wrong clock kept due. It was neither: the scrub advanced by about 10 KB in each of 378 steps. Its first batch outlasted the time limit, so the batches
never doubled, and each step began with the catch-up, the sweeps, the indexes and the pass of the marks again. Those took 1.1 s and about 370 requests, against 0.3 s and 30 for the batch. With the default sizes, that needs
a step whose other work takes far more than 20 s each time.

The other work was dear in that schedule, because bit rot had hit the only note of one feed. A cursor needs a note, so each step listed the records. That lasts until a push to a ref of that feed, and a remote
with a feed of one note has few refs. I left it.

**Fix.** The scrub of a step for which nobody waits gets at least as long as the step has taken before it. A return to service already had that rule. With the fix enabled from the start of that command, so that the schedule
up to there is the same, it ends after 12 steps, 35,347 requests and 49 s.

**Cost.** A background step can take up to three times as long, since the pass of the marks has its own limit. It still yields to transfers, and the daily limit of bytes is unchanged.

**Test.** `TestSeriesOfStepsHashesSeveralBatchesInEachStep`: 27 and 29 steps, against 66 without the fix.

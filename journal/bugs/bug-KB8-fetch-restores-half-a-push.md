# KB8: a fetch restores half of a push

**Found by** the final check of 0.3; the review of the design reproduced it.

**How it showed.** After a second loss, a fetch pushed back one of two branches although it had both.

**Cause.** A `kept/` ref from the first loss still excluded that head.

**Fix.** A fetch or push that sets a tracking ref deletes that head's `kept/` ref in the same transaction.

**Test.** `TestHeadThatWasKeptOnceIsRestoredAfterASecondLoss` fails on 0.3. The script passes.

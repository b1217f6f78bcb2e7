# XL15: a cancelled sync reports its offer as refused

**Found by** the tester of the clients, as a lead: 4 of 665 calls of `Sync` with a deadline.

**How it showed.** `Sync` returned `ErrRefused`, although another sync could still merge its commit.

**Cause.** After a cancellation, the refusal of one round became the result.

**Fix.** It returns the context's error, with an unknown status.

**Test.** `TestCancelledSyncDoesNotReportItsOfferAsRefused` fails without the fix.

**Cost.** None.

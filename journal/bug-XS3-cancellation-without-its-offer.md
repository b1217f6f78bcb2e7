# XS3: `repair` salvages a cancellation whose offer is lost (open)

**Found by** the second tester of the fixes of remotes.

**How it shows.** A saved sync and a refused offer were zeroed. `repair` created a `recovered/` branch at the offered commit, whose sync had exited 4.

**Cause.** Without its offer, the cancellation looks like a push that needs no upload. Since the fix of [XR1](bug-XR1-refused-push-displaces-salvaged-ones.md), the next entry no longer discards it.

**Why it is open.** Discarding such an entry would lose a saved push of an earlier release, which is worse, so that fix stays. New cancellations could mark themselves in their nonce, which was not built.

**Test.** `TestKnownIssueCancellationWithoutItsOfferIsSalvaged` is the expected failure.

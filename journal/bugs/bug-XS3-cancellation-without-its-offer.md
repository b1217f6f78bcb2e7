# XS3: `repair` salvages a cancellation whose offer is lost (open for earlier releases)

**Found by** the second tester of the fixes of remotes.

**How it shows.** A saved sync and a refused offer were zeroed. `repair` created a `recovered/` branch at the offered commit, whose sync had exited 4.

**Cause.** Without its offer, the cancellation looks like a push that needs no upload. Since the fix of [XR1](bug-XR1-refused-push-displaces-salvaged-ones.md), the next entry no longer discards it.

**Fix.** A cancellation expects a fixed token, so the salvage never takes it for a push. Its head is dropped once its author's replacement of the
token follows without a gap, because only that shows that no leader has merged it. Otherwise the head is still salvaged.

**Test.** `TestRepairDoesNotPublishACancelledOfferWhoseEntryIsLost` and `TestCancelledHeadIsSalvagedOnlyIfItMayHaveBeenMerged` fail without the fix. The script passes.

**Cost.** None. Earlier releases take the fixed token for a random one.

**Open.** The cancellation of an earlier release has the same fields as a push that needs no upload, and discarding it could lose a saved push.
`TestKnownIssueCancellationWithoutItsOfferIsSalvaged` is the expected failure.

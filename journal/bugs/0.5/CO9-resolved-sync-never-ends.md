# CO9: `sync --resolve` never ended beside a faster writer

- **Found by** the independent check of 9dcd9345.
- **How it showed.** At a round trip of 300 ms, with another lab that changed the key every 2 s, the sync still ran after 100 s.
- **Cause.** A leader merges offers without their resolutions, so it rejects the offer, and the rounds had no bound.
- **First fix.** A sync with resolutions exits 3 after 8 refused rounds, which took 37 s in that case, but did not get through. Passing the resolutions to the leader was not built: they would also settle conflicts among other clients' offers, and `ours` means another head there.
- **Fix.** After two refused rounds it [reserves the branch](../../../docs/format/remote.md#offers), with the items for which pushes and syncs already wait, also those of release 0.5. It still merges in its own branch, so no resolution reaches a leader.
- **Cost.** The other writers wait for one of its rounds, and then get the refusal or the conflict. A push waits at most 30 s, so a longer round can still lose, and the bound of 8 stays.
- **Tests.** `TestSyncWithResolutionsIsSavedBesideAFasterWriter`, and `TestSyncWithResolutionsEndsBesideAFasterWriter`, whose other client now cannot read the offers file.
- **Open.** At a round trip of 5 s, every round outlasts that wait: `TestKnownIssueSyncWithResolutionsAndLongRoundsIsRefusedBesideAFasterWriter`.

# CO9: `sync --resolve` never ended beside a faster writer

- **Found by** the independent check of 9dcd9345.
- **How it showed.** At a round trip of 300 ms, with another lab that changed the key every 2 s, the sync still ran after 100 s.
- **Cause.** A leader merges offers without their resolutions, so it rejects the offer, and the rounds had no bound.
- **Fix.** A sync with resolutions exits 3 after 8 refused rounds, which took 37 s in that case. It still does not get through while the other lab keeps that rate. Passing the resolutions to the leader was not built: they would also settle conflicts among other clients' offers, and `ours` means another head there.
- **Test.** `TestSyncWithResolutionsEndsBesideAFasterWriter`.

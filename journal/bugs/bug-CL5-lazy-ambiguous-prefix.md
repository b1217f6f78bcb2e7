# CL5: a lazy clone resolves an ambiguous hash prefix

**Found by** the tester of clients.

**How it showed.** A prefix of a deferred and a downloaded commit gave the downloaded one, with exit 0.

**Cause.** The history was downloaded only if nothing matched.

**Fix.** It is downloaded for every prefix of fewer than 12 digits (TH2).

**Test.** `TestPrefixOfADeferredAndADownloadedCommitIsAmbiguous` fails without the fix. `repro_lazy_ambiguous_prefix.py` passes.

**Cost.** The first use of a prefix downloads the deferred history. Offline that exits 6, and the message gives the full hash.

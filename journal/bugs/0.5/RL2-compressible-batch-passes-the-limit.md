# RL2: a scan of any size passed `max-push-size` if its first batch compressed well

- **Found by** an independent review of the batches. Release 0.5 refused the scan.
- **How it showed.** With tables first and binary files after them, the servers received 20 MB under a limit of 6 MiB.
- **Cause.** The declared size was extrapolated from the first batch alone, and then covered every later one.
- **Fix.** The estimate uses all batches so far, and a batch declares the whole scan again once the stored size of a byte has doubled.
- **Rejected.** The size of the files, which refuses compressible scans that fit. Compressing the whole backlog first, which delays the newer files by hours. A factor near 1, which asks for `--allow-large` repeatedly.
- **What remains.** A scan of up to twice the limit can pass.
- **Test.** `TestScanIsAnnouncedAgainIfItsFirstBatchWasMoreCompressible`.

# RL2: a scan of any size passed `max-push-size` if its first batch compressed well

- **Found by** an independent review of the batches. Release 0.5 refused the scan.
- **How it showed.** With tables first and binary files after them, the servers received 20 MB under a limit of 6 MiB.
- **Cause.** The declared size was extrapolated from the first batch alone, and then covered every later one.
- **First fix.** A batch declared the whole scan again once its estimate had doubled, so up to twice the limit passed. A factor near 1 would have asked for `--allow-large` repeatedly.
- **Fix.** Each batch, including the last, declares any growth of the estimate together with the previous one. The push, which knows the limit, refuses only the batch that crosses it. The factor is gone.
- **Rejected.** The size of the files, which refuses compressible scans that fit. Compressing the whole backlog first, which delays the newer files by hours.
- **Cost.** About 35 bytes in the message of such a batch. The batches before the refused one are saved, and are within the limit.
- **Test.** `TestScanAboveMaxPushSizeIsRefusedOnceAfterACompressibleBatch`, which replaces a test of the factor.

## A false refusal, from that fix

- **Found by** the test of ea6c2309. A backlog of 30 MB of logs and three new images, 1 MB in all when stored, was refused under a limit of 6 MiB.
- **Cause.** The clone's growth measures a whole batch. The images entered the ratio, which was then applied to all 30 MB.
- **Fix.** Only a scan's first batch is extrapolated. A later one adds what it has stored, at most the size of its files from the backlog. So a scan is still refused once it has stored more than the limit.
- **Rejected.** Ignoring batches with newer files, or subtracting those files' size: one growing log would then hide any scan.
- **Cost.** A scan whose later files compress less is refused later, with up to the limit saved. Newer files still count once, since the store does not report the size of each file. That is a known issue.
- **Test.** `TestOneIncompressibleBatchDoesNotRefuseACompressibleScan`.

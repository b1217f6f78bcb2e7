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
- **Cost.** A scan whose later files compress less is refused later, with up to the limit saved. Newer files still counted once.
- **Test.** `TestOneIncompressibleBatchDoesNotRefuseACompressibleScan`.

## Newer files counted with the backlog

- **How it showed.** 15 images of 300 KB, one in each scan, beside a backlog of logs, were refused under a limit of 3 MB.
- **Cause.** Both inputs were inferred: a batch's size from the clone's growth, and a file's scan from totals of deferred bytes.
- **Fix.** Both are stored facts. The import reports what each file has added to the clone, and each scan keeps the hashes of its pending paths. A file counts only for the scan that has found it.
  That removes the measurement of the clone, its flush, and the check for a concurrent collection.
- **Rejected.** The file's change time as its scan: a rewritten file would start a second scan, and need a second `--allow-large`. A Bloom filter, which would fill up on a large backlog.
- **Cost.** 12 bytes of memory for each deferred file.
- **Test.** `TestNewFilesDuringABacklogDoNotCountWithIt`.

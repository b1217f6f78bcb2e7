# TS10, TS11: a large file was deferred for good, while the import was healthy

- **Found by** a test of 8ab3b144, with `max-size`.
- **How it showed.** No byte of a 3 MB file was committed in 40 intervals, and nothing was logged.
- **Cause.** A file above a batch was admitted only to an empty one. A small log that grew in every interval always preceded it (TS11).
  So did an unchanged ordinary file whose key has segments, such as an exported `.replaced-` copy, because its entry in the stat cache never matched (TS10).
- **Fix.** Each share of a batch takes one file above half its size, besides the smaller ones. Files that change in every interval never join the backlog, so each full scan also admits one of the deferred ones, in turn.
  The stat entry of an ordinary file now matches both forms of its value.
- **Rejected.** Admitting a large file while the share is nearly empty, after which the small logs behind it would starve. A queue by age, which needs memory for each file, and which the scans between the full ones would reset.
- **Cost.** A batch can be a quarter of `max-size` larger, or one file larger while growing files exceed it.
- **Tests.** `TestEachFileThatChangesInEveryIntervalGetsCommitted`, `TestOrdinaryFileOfASegmentedKeyIsReadOnce`.

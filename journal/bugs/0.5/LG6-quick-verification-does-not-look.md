# LG6, WL3: `verify --quick` misses lost packs, and reports a completed push as missing

**Found by** the independent check of 9dcd9345.

**How it showed.** Above 256 directories, it said "the same objects" after a quarter of the packs was lost. It exited 8 if a lab completed a partial push meanwhile.

**Cause.** It trusted the digests of the last scrub, only warned above 1 MiB of records, and listed the packs before it read the records.

**Fix.** It lists every directory at any size, so the scrub no longer stores digests. The inventory says whether a move reaches a missing slice, and only a slice in the middle of a pack needs a walk of all moves. Each missing slice is read again after that. A large remote thus costs four listings of each directory, and four short reads of each pack.

**Test.** `TestQuickVerificationReportsLostPacksAmongManyDirectories`, `TestQuickVerificationAcceptsAPartialPushThatIsCompletedMeanwhile`.

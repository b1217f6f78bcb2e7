# FK1: the bytes of a damaged table are salvaged as a commit

**Found by** `TestPushOnALostTreeNodeThatHidesALostValueIsRefused`, which failed in 4 of 600 runs, and in 1 of 300 on 9dcd9345.

**How it showed.** After an accepted loss, each further `repair` failed with "malformed commit".

**Cause.** Without a table, the salvage scans a slice for records, and that scan continued into the table. Its first bytes are a hash, and sometimes decode as the record of a commit.
That went into the substitute, and the next salvage read the history of each commit that a slice has.

**Fix.** The scan ignores a commit outside the slice's section of commits.

**Test.** `TestScanFindsNoCommitInTheBytesOfADamagedTable`

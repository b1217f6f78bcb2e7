# IX1: an idle update of the indexes reads two bytes for each branch

**Found by** `TestCostsDoNotFollowTheFleet` with `BKV_TEST_LARGE=1`, which CI does not set. It failed at 5d267e08 too.

**How it showed.** With 3,000 branches, an update with nothing to do read 21,040 bytes of both servers, against a limit of 10,240.

**Cause.** To learn whether a segment of the ancestry index was due, the update read the whole state of the last one. The feed cursors are at its end, behind the last position of each chain.

**Fix.** It reads the last 512 bytes, and the chains only if a segment is due. That update now reads 9,264 bytes. The format is unchanged.

**Cost.** One more read for an update that is due, if the state is longer than that, and two if it has a backlog.

**Test.** `TestIdleUpdateReadsNoChainsOfTheAncestryIndex`.

# KB27: a transfer never ends if no connection outlasts an object (one case open)

**Found** by the measurements on bad links; 0.3 listed it as a limit.

**Showed as** a push of one value of 250 KB that never ended on connections cut after 200 KB.

**Cause.** An interrupted append was repeated whole, and one record cannot be split into parts.

**Fix.** After four interruptions, `sendWithContinuation` sends only the bytes beyond the file's size. Once the last piece is acknowledged,
it reads the whole range back, and commits the offset that it has compared (I3). It starts again if every byte has arrived without a
reply, as that fsync may have failed.

**Tests.** `TestPushEndsAlthoughNoConnectionOutlastsAnObject`, also with a zeroed piece and a late write, and
`TestRepairReplacesAnExtentThatNoConnectionOutlasts` fail without the continuation. `repro_short_connections.py` passes. A build that
continues from the first interruption ran the seeds 0:3000 without a violation of I3. One of them failed in a read of a provisional head
after a power loss, where the failing command had continued no append. The simulation's `splitRecords` no longer assumes a marker in each append.

**Tried.** A prototype located the append by its marker after the read-back, and so committed a late, unsynced copy in 4 of 2,000 schedules.

**Cost.** One download of each continued append.

**Index files.** Each was one atomic replace, so maintenance failed on such a link. After three interruptions, `ReplaceOrExtend` now appends the file
in pieces of 16 KiB, and it is read back before a manifest names it. Appending all the rest at once made no progress over OpenSSH: the file
never appeared. `TestMaintenanceEndsAlthoughNoConnectionOutlastsAnIndexFile` was the expected failure, and now also zeroes a piece. A checkpoint, a
manifest and a cursor are still one replace each.

**What remains.** `repair` fails as unreachable if no connection outlasts a checkpoint, and succeeds on a better link. The expected failure is
`TestKnownIssueRepairFailsIfNoConnectionOutlastsACheckpoint`. Clients use these files as soon as they exist, so pieces would need a temporary name.
No test has a manifest or a cursor of that size.

A later tester found four more cases in which a repair or a push failed on such a link: TA2, TA3, TA4 and TA5.

**Tried for checkpoints.** Appended in pieces like an index file, the test's checkpoint of 55 KB arrived, but `repair` then failed on a replication cursor
of 63 KB, so that was undone. Cursors cannot be rewritten in place, as one lists lost heads. They would need a pointer to a file that is named by its digest.

**Review after 0.4.** Not accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).

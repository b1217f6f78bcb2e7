# FL8: an intact server is said to have lost data

**Found by** the independent check of 9dcd9345, on a cluster.

**How it showed.** During an admission and a return to service, some commands said "the server has lost data" and advised a repair.

**Cause.** A client read one snapshot before an update and the other after it. The directed test reproduces that message.

**Fix.** A member that is stale only by the comparison of the snapshots is read again first, which costs a round trip while that state lasts. A return that has reached only the other server has a message of its own.

**A second cause.** The next cluster run still had that message in 18 heartbeats after an admission. A heartbeat was the one operation that did not begin with `Refresh`. It discovered the
admitted server, and compared that snapshot with the stored one of the intact server. It now reads both, in the round trip of its write.

**Tests.** `TestUpdateBetweenTheReadsOfTwoSnapshotsMakesNoMemberStale`, `TestHeartbeatAfterAnAdmissionBlamesNoIntactServer`.

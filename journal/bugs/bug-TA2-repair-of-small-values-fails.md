# TA2: a repair of many small values fails on short connections

**Found by** the tester of short connections. It is a case that the fix of [KB27](bug-KB27-short-connections.md) misses. No data is lost.

**Steps.** Push 4,000 values of 100 bytes to a pair, and change one byte of that pack on one server. Run `repair` through a proxy that cuts each
connection after 100 KB of upload.

**How it showed.** Exit 6, "other bytes landed in or after the append", over HTTP and OpenSSH, in 6 of 6 runs. Each run adds 4.7 MB to the packs until
a rollback. Four values of 100 KB are repaired on that link.

**Cause.** `copyBatch.writeIndexes` repeats its append unless that lands at the predicted offset. Four cut attempts precede each continued one,
which is therefore always displaced.

**Fix.** Once an append has had to be continued, its repetition is continued from the first interruption, so it starts at the predicted offset. The script then reached the index files of
[KB27](bug-KB27-short-connections.md).

**Test.** `TestRepairEndsAlthoughNoConnectionOutlastsATable` was the expected failure. The script passes.

**Tried.** Continuing every repetition, in shorter pieces each time, never ended in 2 of 2,500 simulated schedules: each lost reply to a piece
displaced the append again.

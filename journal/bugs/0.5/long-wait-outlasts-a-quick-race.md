# A repair crawls under connection faults, and exits 5

**Found by** `bkv-bench history --sftp --agents --disk-loss --bit-rot` on a loaded machine. I reproduced it with 6 clients and `--seed 2`, and with `BKV_TRACE=1` for the repairs.

**How it showed.** Repairs made about 100 KiB/s. One had copied everything, and then exited 5 with "no progress for 30s: no reply for 15.29s".

**Cause.** A proxy hides TCP's evidence, so a dead connection is only silent. Each race that takes over 1 s gives the next connection four times the wait, and on a loaded machine, or with a fault in the candidate, many do.
After three the wait is at its limit of 15 s, and it halves in about a minute. A later race of 0.3 s proved the link fast, but only kept the wait from growing. So every black hole cost 15 s, and two in a row were a retry timeout.
The proxy's record has those two, at 0.2 s after the last reply and at 20 ms after the replacement. Only a long command meets so many faults.

**Fix.** A quick race resets the wait. The limit of six quick races a minute stays. A server that is slow for the old connection alone loses nothing by it: those six races now follow short waits, instead of long ones that were too short.

**Result.** One run of 240 s with each build, at a load of 50 to 65: 1 of 8 repairs exited 5 before, and none of 8 afterwards. They were not clearly faster: 14 to 77 s, and 3 to 77 s. Waits of up to 13 s remain, probably
because a connection gets twice the longest recent wait that has ended in a reply, and the proxy holds data for 3 s at a time. At the end of one repair, 45 s passed in its other work with one replaced connection, which I did not explain.

**Test.** `TestQuickRaceEndsTheLongWaitOfEarlierRaces` gets the same error without the fix.

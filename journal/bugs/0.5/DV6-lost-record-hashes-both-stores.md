# DV6: one record that both servers have lost stops every lab until both stores are hashed

**Found by** the independent check of 9dcd9345, by reasoning.

**How it showed.** The return of two stores of 10 MiB read 21 MB, with a limit of 128 KiB for the newest uploads.

**Cause.** Without an intact peer, a return hashed everything, whatever had been lost.

**Fix.** If both members are stale only for a loss, and one of them has each slice of the inventory, each is checked as it would be beside an intact peer. A prototype omitted the inventory, and so would have returned a pair that had lost an old pack on both servers. Without a stored inventory the return reads every header. The labs still wait for the return.

**A single server** was at first still hashed whole. It has no listings to compare with, and the last slice of a pack does not show a missing side file before it. So its files must also cover each pack up to that slice.
It then hashes its newest uploads. Any doubt gives the whole hash, as before, and an interrupted repair repeats these checks. The return of a store of 2 MB read 246 KB, with a limit of 128 KiB for the newest uploads.
The cost is that bit rot in an older upload no longer keeps such a server out of service. The scrub or a full repair finds it, as on a pair.

**Tests.** `TestReturnOfBothServersHashesTheirStoresOnlyIfBothLackASlice`, `TestSingleServerThatHasLostARecordIsHashedWholeOnlyIfItLacksASlice`.

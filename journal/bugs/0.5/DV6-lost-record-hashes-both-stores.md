# DV6: one record that both servers have lost stops every lab until both stores are hashed

**Found by** the independent check of 9dcd9345, by reasoning.

**How it showed.** The return of two stores of 10 MiB read 21 MB, with a limit of 128 KiB for the newest uploads.

**Cause.** Without an intact peer, a return hashed everything, whatever had been lost.

**Fix.** If both members are stale only for a loss, and one of them has each slice of the inventory, each is checked as it would be beside an intact peer. A prototype omitted the inventory, and so would have returned a pair that had lost an old pack on both servers. Without a stored inventory the return reads every header. A single server is still hashed whole, and the labs still wait for the return.

**Test.** `TestReturnOfBothServersHashesTheirStoresOnlyIfBothLackASlice`.

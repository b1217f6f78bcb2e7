# The auditor required an fsync of a late side file after 28 days

**Found by** the simulation, seed 7000210000696 at bd42babe. It is a mistake of the checker.

**How it showed.** The last audit found a move whose slice was readable on the first server, but not durable (I3).

**Cause.** A push's replace of a side file stalled. Its retry was acknowledged, and the push sent its entries. A loss in place then removed that file, and 8 s later the stalled request created it again, without the fsync of its directory.
Every later read and scrub found the slice intact. The simulated kernel never writes anything back, where a real one does so within `replica.WritebackDelay`.

**Fix.** The auditor accepts a side file that a process from before the last loss has created in that way, once it is older than that delay, and only if an earlier disk had the slice.
It already did so for a late append. A later healer's unsynced replace still fails the check. With that change in the simulator of bd42babe, the seed passes.

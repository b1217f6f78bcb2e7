# SM9: a corrupt record in the clone blocks `--accept-loss`

**Found by** the simulation, in seeds 900126996 and 900163042.

**How it showed.** `repair --accept-loss` exited 8 with "no ref has moved", because the clone's own copy of the lost object failed its checksum.

**Cause.** An object counted as available if the clone's index had it.

**Fix.** The repair reads the record. It replaces a corrupt one from the servers, also from a slice or a header that no download by hash finds, and
otherwise takes the object for lost.

**Test.** `TestAcceptLossTakesACorruptLocalRecordForNoCopy` fails without the fix.

**Cost.** One more local read of each object that a repair takes from its clone.

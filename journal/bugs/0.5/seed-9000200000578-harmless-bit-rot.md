# The auditor took harmless bit rot for twelve missing objects

**Found by** the simulation, seed 9000200000578 at 0ae622d0. It is a mistake of the checker.

**How it showed.** After `repair --accept-loss` had filled an empty second server, that server seemed to lack twelve values of an intact commit.

**Cause.** Bit rot had flipped one bit of a compressed record in the first server's data file. The record still decoded to the same object, so the slice passed `slice.Verify`, and the repair copied it.
The auditor compared bytes, and so counted none of that slice's objects on the second server. On the first it had found an exact copy in a side file.

**Fix.** The auditor accepts a differing standalone record if it decodes to the hash in the table. Every other byte must still be equal. With only that change in the simulator of 0ae622d0, the seed passes.

**Test.** `TestAuditorAcceptsOnlyBitRotThatChangesNoObject` flips each bit of a slice with a plain and a compressed record.

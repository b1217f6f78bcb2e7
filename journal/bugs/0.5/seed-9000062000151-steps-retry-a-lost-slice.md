# Seed 9000062000151: the steps of a return only retry a lost slice

**Found by** the simulation, with steps of 100 ms.

**How it showed.** A restored server never returned to service.

**Cause.** Each step of `hashMember` first visited the lost slices again, and that took all of its time.

**Fix.** A step retries them only once the pass has ended.

**Tests.** `TestShortStepsHashPastALostSlice`.

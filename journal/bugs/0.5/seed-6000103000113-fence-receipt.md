# Seeds 6000103000113 and 7000103001105: two faults of the new fences and batches

**Found by** the simulation, with steps of 100 ms.

**How it showed.** A reset connection during a fence receipt ended a repair with an unclassified error. In the second seed, a step that held the lease needed over 30 s for a small store, while another client's 255 steps found the lease taken.

**Cause.** An earlier failed fsync was taken for one of that append. In the second seed, each step spent 0.9 s on the checks that it repeats, and 0.1 s on new work.

**Fix.** Only the error of the append itself counts. A background step gives the new work at least as long as those checks have taken.

**Tests.** `TestLostReplyToAFenceReceiptDoesNotEndARepair`. The second fix has only its seed.

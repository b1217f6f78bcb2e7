# Seed 8000104000159: a refused push exits 6 without a fault

**Found by** seed 8000104000159.

**How it showed.** Its only entry was acknowledged and void, but the push said that an append was not acknowledged.

**Cause.** The read-back had an undecided entry of another writer, which made the own outcome unknown.

**Fix.** An entry that is read whole behind its window is void.

**Cost.** None.

**Tests.** `TestVoidEntryBesideAnUndecidedOneIsRefused`.

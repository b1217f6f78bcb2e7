# O15: a corrupt object that nothing refers to keeps `repair` at exit 8

**Found by** the tester of the operator's tools.

**How it showed.** A replaced staged value was corrupt, and no server had it.

**Cause.** `repair` could only download objects, and the store deletes none.

**Fix.** `repair` lists such an object as discarded, with a warning. `verify` reports it again if something refers to it.

**Test.** `TestRepairDiscardsACorruptLocalObjectOnlyWhileNothingRefersToIt` fails on 0.3. The script passes.

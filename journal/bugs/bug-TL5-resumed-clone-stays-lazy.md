# TL5: a full clone is silently lazy after an interrupted lazy one

**Found by** the tester of clients, and by the tester of the core protocol (TC4).

**How it showed.** `clone` into the directory of a killed `clone --lazy` exited 0 without any value.

**Cause.** The resumed clone kept the lazy setting.

**Fix.** It exits 2, and names both ways out.

**Test.** `TestInterruptedLazyCloneIsNotContinuedAsAFullOne` fails without the fix. The tester's script passes.

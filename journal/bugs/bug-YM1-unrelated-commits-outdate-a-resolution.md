# YM1: a written `take` is refused after commits to unrelated keys

**Found by** the tester of the last merge fixes.

**How it showed.** While other labs pushed results, `pull --resolve` exited 4 in 41 of 48 attempts.

**Cause.** The first fix of [YL1](bug-YL1-resolution-outlives-its-side.md) hashed the whole list of sides, which depends on the order of the heads.

**Fix.** Only the named side is compared.

**Test.** `TestResolutionIsOutdatedOnceItsSideHasAnotherValue` adds a side. The tester's script passes.

**Cost.** A longer ID. As in 0.3, the values in contention can also depend on that order: unrelated commits changed them in 18 of 465 generated conflicts. The key then stays a conflict.

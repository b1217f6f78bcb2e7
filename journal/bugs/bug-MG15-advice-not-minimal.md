# MG15: `conflicting_branches` is not minimal

**Found by** the tester of merges.

**How it showed.** Two labs changed a key, and only one had missed main's change. The advice named both in 9 of 24 orders.

**Cause.** The conflict graph marked every head of a conflict with ours, and `findExclusions` rechecked an exclusion only in some cases, and
at most 64.

**Fix.** A dry run rechecks every exclusion, until a pass removes none. Both shortcuts and the limit are deleted.

**Test.** `TestAdviceExcludesOnlyTheLabsThatMissedTheChangeOfMain` fails on 0.3. `repro_advice_is_not_minimal.py` passes.

**Cost.** A conflicted merge makes one dry run for each advised branch and pass.

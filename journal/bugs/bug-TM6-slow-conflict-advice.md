# TM6: conflict advice takes one whole merge for each conflicting lab

**Found by** the tester of the merge fixes.

**How it showed.** With 600 labs, a third in conflict, the report took over 100 s, against 2.7 s in 0.3.

**Cause.** The fix of MG15 rechecked each exclusion with every kept head.

**Fix.** It first merges the head with only the kept heads that took part in a conflict. Only if those merge does it try all. A conflict
that another kept head would have settled counts as necessary.

**Test.** Only time shows it, so it has no test. The tester's script passes, and the tests of MG15 still do.

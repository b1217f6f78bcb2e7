# The history checker takes a returning server for one that was not read

**Found by** an independent tester, whose record was not kept, and by `TestHistoryHealsWithoutRepair` in one CI run.

**How it showed.** A `pull` had "exit code 0 although it read only servers [0]".

**Probable cause.** A read that has compared a stale server exits 0, and warns that it is "not used". The recorder knew two of those reasons, but not that of a server whose return to service has reached only the other one. Neither failing run kept its warning.

**Fix.** The recorder classifies that reason as stale too. This changes a checker.

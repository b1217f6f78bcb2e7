# YO9: `repair --start` says that the clients fill a single server

**Found by** the tester of the operator's tools.

**How it showed.** It exited 0 with that message, and `maintain` and `sync` then exited 8.

**Cause.** The message did not depend on the number of servers.

**Fix.** It advises `repair`.

**Test.** `TestStartedRepairOfASingleServerAdvisesARepair` checks the message. The script passes.

**Cost.** None.

# TO4: maintenance returns a replaced server to service

**Found by** the tester of the operator's tools.

**How it showed.** A lab that had missed `set-url` healed the old server, and saved its pushes there instead of on the replacement.

**Cause.** Both have one identity, so the old disk looked like a restored backup.

**Fix.** `repair` stores the epoch and a digest of the URL on the other server. Maintenance leaves an older record at another URL alone.

**Test.** `TestMaintenanceDoesNotReturnARetiredServerToService` fails on 0.3. The script passes.

**Later.** That record missed TS1 and TS5, and [epoch markers](bug-TS5-retired-server-still-returns.md) have replaced it.

# A short read outage takes a server out of service

**Found by** following a tester's lead, that a transient `EIO` is reported as corruption.

**How it showed.** A FUSE disk behind OpenSSH failed every read for up to 1.5 s during a sync. The server was then stale, and a single one refused every command until `repair`. Failing 30% of the reads had no effect in 565 commands.

**Cause.** Seven failed attempts count as a bad sector, which reads as zeros. The evidence was read again before the flag, but within the same outage. The flag's barrier then repeated itself until the disk read again, and so outwaited it.

**Fix.** The evidence is read once more, between the bases and the entries of the flag. That is one round trip for each flag. After 2 minutes of commands with outages of up to 3 s, a single server and a pair were still in service.

**Left.** The command that meets the outage still reports a loss. A read of a second file could tell an outage from a bad sector, and was not built: the page cache can serve that file, and a second bad sector would keep `repair` from a single server.

**Tests.** `TestReadOutageThatEndsBeforeTheFlagLeavesTheServerInService`, and `TestKnownIssueCommandDuringAReadOutageReportsALoss` for the rest.

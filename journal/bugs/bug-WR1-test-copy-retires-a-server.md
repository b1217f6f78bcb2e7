# WR1: maintenance with a test copy retires a healthy server

**Found by** a tester of the operator's tools. It is a regression of an attempt at [UI1](bug-UI1-earlier-release-heals-without-admissions.md).

**How it showed.** One `maintain` paired a real server with a repaired test copy of the other, or with a retired one. Every lab then exited 5 until `repair`.

**Cause.** The step stored the copy's admission in the real server, where it outranked the real other server.

**Fix.** The attempt is undone. A repaired copy is intact and continues the original's record, so no simple rule tells the two apart.

**Test.** `TestMaintenanceWithATestCopyDoesNotRetireTheRealServer` fails with the attempt. The tester's script passes.

The same step wrote its marker into another remote's directory without `format` (WR4). That script passes too.

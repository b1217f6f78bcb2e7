# YN2: `revert A..B` fails after two branches were pushed to a backup remote

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** It exited 2 for an unknown owner, or 8 with the backup unmounted.

**Cause.** Since YM3, each remote that has the commits in another branch can refuse.

**Fix.** None was tried. Trusting one remote gave the wrong revert of YM3, which is worse. Stopping at the first remote that names a lab may work.

**Test.** `TestKnownIssueBackupRemoteRefusesARevertedRange` is the expected failure.

**Outcome.** Fixed by replacing the mechanism; see [commit-ownership.md](../commit-ownership.md). The text above describes release 0.4.

# WG5: `--exclude` merges a lost push that another lab pushes after the repair

**Found by** the tester of the latest fixes.

**How it showed.** As in [TN5](bug-TN5-exclude-after-replacement.md), but the second lab pushed only after the repair.

**Cause.** That push was an ordinary first arrival on both servers, so the commit had a known owner.

**Fix.** That of [WG2](bug-WG2-exclusion-refused-after-a-replacement.md), which asks for the author and not for the owner.

**Test.** The cases after the repair of `TestExclusionRefusesACommitWhosePushIsLost` fail without the fix. The script passes. The tester's other case, before
any repair, stays open under TN5.

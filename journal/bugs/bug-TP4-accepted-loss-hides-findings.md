# TP4: after one accepted loss, `status` says saved after every later corruption

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** `get` exited 8, and the next fetch made `status` say `saved: true`.

**Cause.** The permanent marker `packs/accepted-loss` cleared every finding.

**Fix.** It clears only the findings of earlier epochs.

**Test.** `TestAcceptedLossExcusesOnlyEarlierCorruption`. It fails without the fix, and the tester's script passes.

**Cost.** A clone that reads or verifies an object whose loss was accepted counts as unsaved until the next `repair`.

# TY3: `status` reports an intact branch as not saved after an accepted loss (open)

**Found by** the third tester of repair.

**How it showed.** After one `fetch` in a full clone, `status` said that data was lost, until a `repair`. Release 0.3 does not.

**Cause.** By reading, `checkRepaired` consults the accepted losses only for a finding of an earlier epoch.

**Fix.** None was attempted.

**Test.** `TestKnownIssueStatusReportsAnAcceptedLossOfAnotherBranchAsUnsaved` is the expected failure.

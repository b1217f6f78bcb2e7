# TY3: `status` reports an intact branch as not saved after an accepted loss

**Found by** the third tester of repair.

**How it showed.** After one `fetch` in a full clone, `status` said that data was lost, until a `repair`.

**Cause.** The failed download was stored as a finding of the current epoch, which only a later epoch could clear.

**Fix.** That of KB12. Neither a download nor `verify` stores a finding for a listed object.

**Test.** `TestStatusIsSavedAfterTheAcceptedLossOfAnotherBranchsAncestor` was the expected failure. The script passes.

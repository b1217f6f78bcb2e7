# YG5: after an earlier repair, a refused push still gets the branch

**Found by** the tester of the fixes of GP11, XS3 and XS5.

**How it showed.** A server was repaired for another loss, and then lost the entry of the winner, as in XS5. No push of the branch was between the two.

**Cause.** The fix of XS5 ignores the receipts from before a return to service.

**Why it is open.** That rule is deliberate. The earlier repair may have published the other head, whose author's push then exits 0, and a corrupt
record cannot show that it has not. A fix without it replaced a saved head (XU7).

**Test.** `TestKnownIssueRefusedPushGetsTheBranchAfterAnEarlierRepair` is the expected failure.

**Closed later.** `repair` now gives a branch only to a proven head: see [unproven-heads.md](../unproven-heads.md).

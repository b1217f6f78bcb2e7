# HI1: a read-only clone never uses a healed server again

**Found by** the independent check of 9dcd9345.

**How it showed.** A clone with a read-only key noticed a missing pack, or got a passing read error. It never used that server again, and later fetched without a saved commit.

**Cause.** Only a new epoch ended a stored finding, and a clone that cannot flag the server starts none.

**Fix.** A finding stores the positions, entries and slices that were missing. Each operation, and the flag, first reads those again, and the finding ends if all are there. That costs a clone with an unflagged finding one more round trip, or three for a slice. The evidence of a missing `packs/` is that directory and the slices of the heads that the clone has seen, since an empty one must not end it. A failed fsync, an earlier epoch and a finding that release 0.5 has stored have no such evidence, and still need a new epoch or a repair. A local read error of the stored findings is now an error, and no longer means "no loss".

**Left.** A finding of release 0.5 has only a message with a name and an offset, and no anchor. Later appends refill a short record, so its size refutes nothing. The marks would, but a push of that release has none.

**Test.** `TestReadOnlyCloneUsesAServerAgainOnceItsPackDirectoryHasReturned`, `TestReadOnlyCloneUsesAServerAgainOnceItsPackIsHealed`, `TestReadOnlyCloneUsesBothServersAfterTheirReadErrorsHaveEnded`, `TestFindingStaysWhileAnyOfItsEvidenceIsMissing`, and for the open case `TestKnownIssueReadOnlyCloneKeepsAFindingOfRelease05`.

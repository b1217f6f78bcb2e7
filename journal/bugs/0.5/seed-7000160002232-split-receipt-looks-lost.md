# Seed 7000160002232: a reader of one server reports a loss that has not happened

**Found by** 1 of 12,000 new schedules on aeb751ce.

**How it showed.** After the faults, a clone of the second server alone failed with "has no intact entry before offset 1244, where one was saved", and took that server out of service. No data was lost.

**Cause.** A push was partial, and appended a receipt, which a late entry split into three pieces. The next sync completed it on the other server, and its witness named the clone's last append, which was that receipt.
Its anchor followed 394 mostly invalid bytes, like that of a corrupt entry. The fix of [N15](N15-split-append-looks-lost.md) did not apply, since that remote lacked the feature `marks`.

**Fix.** On a pair, the witness names the anchor of the entry itself, which the completing push has read again anyway. It costs no request. With that patch, the seed meets the same split at aeb751ce, and passes.

| option for the reader | why not |
|---|---|
| Accept the witness if a confirmation of the last entry follows it | A late confirmation can also follow a later entry that is then lost. |
| Ask the file `marks` | A later push of release 0.5 has no mark, so its loss would be excused. |
| Require 384 invalid bytes, the size of an entry | Two torn appends have that many too. |

**Left.** Release 0.5 still witnesses its last append. So does a push whose read has not included its entry, as when it pushes an ancestor of its saved head.

**Tests.** `TestCompletedPushWithASplitReceiptIsNoLossForAReaderOfOneURL`, and `TestKnownIssueWitnessOfRelease05BehindTornAppendsLooksLost` for the rest.

# CO14: a repeated push to a split branch exits 3

**Found by** the independent check of 9dcd9345.

**How it showed.** One server had the commit as its head, and a later sync published it. Exit 3 promises that the commit is not on the branch.

**Cause.** A refusal ended the attempt before any server was completed.

**Fix.** If the other server contains the head, the push is partial where an earlier push has completed that server, and otherwise unknown.

**Cost.** One read of a trailer, in that case only.

**Tests.** `TestRepeatedPushToASplitBranchIsPartial`.

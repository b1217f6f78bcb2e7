# MR8: a deleted line returns if the other side moved and edited it (open in part)

**Found by** a review of the rules, and shown on the real program.

**How it shows.** Under `union`, one side deletes a line, and the other moves and edits it. The result has the edited line, without a conflict.

**Cause.** The same three texts result if both sides delete the line, and one inserts a new one.

**Fix.** `checkDeletedLines` refuses a merge if neither side has kept a line, and one inserted a line elsewhere that keeps at least half of it.

**Test.** `TestDeletedLineThatWasMovedAndEditedConflicts` was the expected failure.

**Cost.** Two sides that delete one item from the middle of a list conflict if one of them also adds a similar item.

**Open. No rule can fix this case.** The base is `S1 ok`, `S2 ok`, `S3 ok`. Both sides drop the first line, and one appends `S1 bad`. That is the rotation of
a log, and must merge. If that side moved and edited the line, the same bytes must conflict. An edit of more than half of a moved line is likewise
a new line. `TestKnownIssueDeletedLineReturnsAsARotation` is the expected failure.

**Review.** The argument holds. The three texts are equal in both histories, and the manual promises a merge of the rotation. The threshold of half a line is a choice.

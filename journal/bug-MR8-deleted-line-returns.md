# MR8: a deleted line returns if the other side moved and edited it (open)

**Found by** a review of the rules, and shown on the real program.

**How it shows.** Under `union`, one side deletes a line, and the other moves and edits it. The result has the edited line, without a conflict.

**Cause.** The same three texts result if both sides delete the line, and one inserts a new one.

**Why it is open.** That second history is each rotation of a log, whose new lines resemble the deleted ones, and it must merge.
Settings are identified by their names ([WL9](bug-WL9-two-values-of-a-setting.md)), and rows by their values ([MR6](bug-MR6-deleted-row-returns.md)). No fix for other lines was built.

**Test.** `TestDeletedLineThatWasMovedAndEditedConflicts` is the expected failure.

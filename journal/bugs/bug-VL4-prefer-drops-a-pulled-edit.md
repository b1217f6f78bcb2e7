# VL4: `prefer` keeps a deleted row without an edit that the deleting head had pulled

**Found by** the third tester of the clients.

**How it showed.** One lab set an offset, a second pulled that and deleted the row, and a third changed the row's gain. A merge of all three that
preferred the third lab kept the row with its old offset, and exited 0.

**Cause.** As in [VL3](bug-VL3-take-drops-a-pulled-edit.md). The check of [MG7](bug-MG7-restored-row.md) compared the row only in the bases and the current branch.

**Fix.** Keeping a deleted row, column or object exits 2 if a merged head without a version has edited it, unless a version that keeps it has pulled that head.

**Test.** The cases "prefer" of `TestResolutionKeepsAPulledEditOrIsRefused`. The tester's script was not rerun, since it no longer exists.

**Cost.** Those branches must be merged one at a time.

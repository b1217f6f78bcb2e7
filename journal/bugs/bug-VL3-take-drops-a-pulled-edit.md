# VL3: `take` drops an edit that a conflicting head has pulled

**Found by** the third tester of the clients.

**How it showed.** One lab set an offset, a second pulled that and changed a gain, and a third changed that gain differently. A merge of all three
that took the third lab's whole value exited 0 without the offset, although the first lab was in no conflict.

**Cause.** The check of clean edits knew only the versions of the fold. That has none for a head whose edit another head has pulled and changed further.

**Fix.** The check also covers each merged head that has edited the key since it diverged from the current branch (`listPulledSides`), unless the
taken side has pulled it.

**Test.** The cases "take" of `TestResolutionKeepsAPulledEditOrIsRefused`. The tester's script was not rerun, since it no longer exists.

**Cost.** For a resolved key in a merge of several branches, one lookup for each head. Under `union` every conflict is of the whole value, so a pulled
edit always counts as clean, and dropping it needs `--discard-clean-edits`.

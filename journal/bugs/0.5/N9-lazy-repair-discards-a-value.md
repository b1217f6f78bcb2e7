# N9: a lazy repair discards an unsaved value

**Found by** seed 9700041000151 of the simulation on 6c581cb0, and then on the real programs by the independent check of 9dcd9345.

**How it showed.** The only copy of a value in an unsaved commit was corrupt. `repair` said that no ref needs it and exited 0, and `sync` exited 8.

**Cause.** The walk of what a commit adds ended at a tree node of the parent that `gc` had freed, and an incomplete search counted as "no reference".

**Fix.** When there are objects to discard, the walk continues through every readable node. An unsaved commit's own nodes are never freed, so it finds each reference that matters.

**Test.** `TestLazyRepairDiscardsNoValueOfAnUnsavedCommit`

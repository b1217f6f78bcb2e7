# TM5: a clean merge of labs that pulled on different days takes minutes

**Found by** the tester of the merge fixes.

**How it showed.** 60 labs and 5,000 keys that main rewrites daily took up to 47 s, against 0.03 s in 0.3.

**Cause.** The fix of MG12 looked up every replaced key in two trees for each head.

**Fix.** It first finds the equal changes of a step by one tree merge, and looks up only those.

**Test.** `TestMergeOfOutdatedLabsDoesNotLookUpEachKey` fails without the fix. The tester's script passes.

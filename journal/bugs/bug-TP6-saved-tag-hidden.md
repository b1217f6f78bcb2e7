# TP6: a clone exits 0 without a saved tag

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** The second server was restored after a push of 0.3, and a new clone left the tag out.

**Cause.** A first fix of D6 took a tag's absence on the second server as proof that it was never saved.

**Fix.** That part of the fix is undone.

**Test.** `TestCloneHasASavedTagThatTheSecondServerHasLost`. It fails without the fix, and the tester's script passes.

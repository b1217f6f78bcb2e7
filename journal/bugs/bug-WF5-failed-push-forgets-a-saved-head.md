# WF5: after a failed push, `repair` in a lazy clone exits 0 without its saved commit

**Found by** a random history of the fourth tester of the operator's tools.

**How it showed.** Both servers were restored and repaired. A lazy lab had saved a commit on another lab's lost one. Its next push exited 8. Its `repair` then warned
and exited 0, and no later repair restored the commit, although the parent was back.

**Cause.** The push replaced the known refs that showed the head as saved, and listed it in `ServerState.LostHeads`. `verify` read that list, but `repair` and the
recovery of a fetch did not, as in [WO1](bug-WO1-changed-url-forgets-saved-refs.md).

**Fix.** Both count a tracked head of that list as saved.

**Test.** `TestLazyCloneRestoresASavedHeadAfterItsPushHasFailed` fails without the fix, and a script of that history passes with it.

**Cost.** None.

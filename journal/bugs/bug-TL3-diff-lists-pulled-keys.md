# TL3: `diff` lists a colleague's pulled keys as staged changes

**Found by** the tester of clients.

**How it showed.** Beside a busy watcher, `bkv diff` listed a pulled key in 5 of 3,174 runs with nothing staged.

**Cause.** `readRoots` read the head once for each side.

**Fix.** It reads the head and the staged tree together. `diff` with several prefixes, `diff A...B` and `merge-base` resolve each revision
once.

**Test.** `TestDiffListsNoStagedChangeWhileTheHeadMoves` fails without the fix. The tester's script passes.

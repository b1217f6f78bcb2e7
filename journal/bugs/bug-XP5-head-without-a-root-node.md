# XP5: `--accept-loss` moves a branch to a commit without a readable key

**Found by** a tester of the newest fixes.

**How it showed.** `main` moved back to an empty commit whose parent had lost its root node. `get`, `ls` and `put` then exited 8.

**Cause.** Only one of the three cases of `isUsableHead` read the root.

**Fix.** All of them do.

**Test.** `TestAcceptedLossSelectsNoHeadThatInheritsALostRootNode` fails without the fix, for an intact and for a lost upload of that commit. The script passes.

**Cost.** `--accept-loss` downloads the root node of every head.

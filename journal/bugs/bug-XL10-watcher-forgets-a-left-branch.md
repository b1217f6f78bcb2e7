# XL10: the watcher does not save a commit that a `switch` follows

**Found by** the tester of the clients.

**How it showed.** A commit during an upload, and then `switch main`, left that commit unsaved, and `status` described only `main`.

**Cause.** The watcher read only the current branch.

**Fix.** It remembers each branch that it has seen as current, and pushes it until its head is saved.

**Test.** `TestWatcherPushesABranchThatWasLeft` fails without the fix, and the script passes with it.

**Limit.** A branch that was current only during one sync, or before the watcher's start, needs its own `push`. The store does not record which branches were current, and other branches may be private.

# XS1: `--accept-loss` gives a branch to a refused commit with a lost value

**Found by** a tester of the newest fixes. It is a regression of [GP11](bug-GP11-intact-commits-behind-a-lost-header.md).

**How it showed.** A partial push lost its slice, and a refused push before it a value. That commit became a `recovered/` head on both servers, and `verify` exited 8.

**Cause.** Beside an intact server, only the ancestors of heads had been checked for lost objects.

**Fix.** Each commit that GP11 may keep gets that check.

**Test.** `TestAcceptedLossOfAPartialPushKeepsNoIncompleteRefusedCommit` fails without the fix. The script passes.

**Cost.** None.

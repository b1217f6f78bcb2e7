# YT3: in format 1, a retained root commit behind an aborted append is not restored

**Found by** the tester of the final corrections.

**How it showed.** `repair` exited 8, and `--accept-loss` discarded it. It was a regression of the second fix of YP6.

**Cause.** The search required a header with a dependency.

**Fix.** It takes one without a dependency if it finds no other.

**Test.** `TestHeaderOfARootCommitIsFoundAfterAnyMarker` fails without the fix, and the script passes with it.

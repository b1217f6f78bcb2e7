# RO3: a destination that has had `--replace` takes no plain copy

- **Found by** an independent tester of the fix of US14, which had caused it.
- **How it showed.** After `remote copy origin OFFSITE --replace`, or a move that was given up, each plain copy exited 2. It advised swapping the arguments, which would have marked the live pair as a copy.
- **Cause.** The snapshots do not say whether a successor is in use, and one that is must not become a copy.
- **Fix.** Only the advice and the manual: both name a new destination. The refusal is open, since ending it needs a flag by which the operator states that the successor is unused.
- **Test.** `TestKnownIssueUnusedSuccessorTakesNoCopy`.

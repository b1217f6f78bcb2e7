# UO5: after `remote upgrade`, the repair of an append-only server fails on its intact `format`

**Found by** the second tester of the operator's tools.

**How it showed.** The first `repair` or `maintain` after each loss exited 1.

**Cause.** A new epoch resets `first_epoch` in `format`, and the immutable file was accepted only if it was equal.

**Fix.** One function writes that file. If the server refuses, a file of the same server and version suffices. That also covers the next step,
which would have replaced the file again before its fence.

**Test.** `TestRepairOfAnUpgradedServerKeepsItsImmutableFormat` fails without the fix. The script passes.

**Cost.** Such a server gets one more fence after each healing.

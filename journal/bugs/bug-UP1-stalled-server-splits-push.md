# UP1: a push splits an earlier one beside a stalled or rejecting server

**Found by** the tester of the fixes of pushes.

**Cause.** The group check of [LIM9](bug-LIM9-later-push-splits-partial-push.md) ran only after a timeout.

**Fix.** It also precedes the commit beside a stalled server, and follows any failure other than a loss of data.

**Test.** `TestPushDoesNotSplitAPushOnAStalledServer` fails without the fix.

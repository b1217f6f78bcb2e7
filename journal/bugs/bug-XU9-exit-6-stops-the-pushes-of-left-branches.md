# XU9: an exit 6 of the current branch stops the pushes of left ones

**Found by** the tester of the last fixes.

**How it showed.** Behind a push of several refs, one server worked, and got no left branch. It was a regression of the fix of XT6.

**Cause.** Exit 6 was taken for an outage of both servers.

**Fix.** That exception is removed, and the script passes.

**Test.** `TestWatcherPushesALeftBranchWhileTheCurrentOneWaitsForItsGroup` fails without the fix.

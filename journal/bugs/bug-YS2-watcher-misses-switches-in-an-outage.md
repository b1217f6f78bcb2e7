# YS2: after an outage of both servers, the watcher never pushes some branches

**Found by** the tester of the fixes of XU1 to XU9.

**How it showed.** 4 of 12 branches were on no server. It was a regression of the fix of XU9.

**Cause.** The push of each left branch took one retry timeout, and the current branch was read only after them all.

**Fix.** It is read before each push. Such a failure is logged as a warning, like that of a sync.

**Test.** `TestWatcherSeesASwitchBetweenThePushesOfAnOutage` fails without the fix.

# YR3: after a change of URL, every push reads the buckets of all moved branches

**Found by** the tester of the fix of [XV4](bug-XV4-tag-is-forgotten-without-a-sync.md), of which it is a regression.

**How it showed.** With 300 branches, each push of one key read 52 KB of index instead of 5 KB.

**Cause.** A replaced head whose branch has moved is never recorded, so every transfer looked it up again.

**Fix.** `RecordReplacedHeads` runs once for each new URL or epoch.

**Test.** `TestPushesAfterAURLChangeDoNotKeepReadingTheBranchesThatHaveMoved` fails without the fix. The script passes.

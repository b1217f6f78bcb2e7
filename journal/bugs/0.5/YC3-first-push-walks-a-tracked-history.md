# YC3: the first push after a change of URLs takes a round trip for each missed push

**Found by** an independent tester.

**How it showed.** A lab whose `origin/main` was 300 pushes old took 26.7 s for a small push of its own branch, at 40 ms.

**Cause.** Without seen moves, `findTracked` asks whether each server has each tracked head. It followed the links of the slices one by one, since it did not pass the ref.

**Fix.** It reads the ref's moves, and then their slices together. The same push takes 1.7 s, against 0.9 s with seen moves.

**Test.** `TestPushWithoutSeenMovesFindsAnOldTrackedHeadInFewRoundTrips`.

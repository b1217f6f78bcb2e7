# O16: `repair` in a lazy clone ignores its lost head

**Found by** the tester of the operator's tools.

**How it showed.** After another clone's repair, `repair` exited 0 without a warning, and the next `fetch` exited 8.

**Cause.** `listKnownHeads` required a head only if this clone had verified it as durable on both servers, which a clone that only fetches
has not.

**Fix.** A head that was seen on both servers is required: the second gets a push only once it is durable on the first.

**Test.** `TestRepairInALazyCloneReportsItsLostHead` fails on 0.3. The script passes.

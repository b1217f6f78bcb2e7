# FK2: a push waits for a step that never runs

**Found by** a run of the tests under the race detector on a busy machine, in which `TestQuickRepairHashesAPackThatAnUploadHasExtended` hung. The fix of PT1 had caused it.

**How it showed.** A push whose own pack was short on one server never ended.

**Cause.** The early upload runs beside the first round, and since PT1 it takes a server with a short pack out of use. If it did so before the round had started, the round skipped that server.
The other server's step still waited for it to end or to stall, and a server without requests does neither.

**Fix.** The round is built from the very list of members on which it runs.

**Test.** `TestPushEndsIfItsEarlyUploadFindsALossBeforeTheFirstRound`

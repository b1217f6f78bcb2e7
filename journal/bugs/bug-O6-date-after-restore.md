# O6: `BRANCH@{DATE}` is silently wrong after both servers are restored

**Found by** the tester of the operator's tools.

**How it showed.** The lab pushed on top of its lost commit. A date in the lost time gave an older value with exit 0.

**Cause.** A push marked a gap only if the other server had moves that this one lacked.

**Fix.** It also does if the server's ref lacks the clone's tracking ref. Unlike the stored refs, that survives a failed push.

**Test.** `TestPushAfterARestoreOfEveryServerMarksTheGap` fails on 0.3. The script passes.

# TP1: a large push that is killed periodically never ends

**Found** by the tester of the fix for KB13, which caused it.

**Showed as** 8 attempts of 5 s without a saved push of 32 MiB, where 0.3 needs 2.

**Cause.** The resumed parts had to be read back within one process. So did dependents and unsaved commits.

**Fix.** `readResumably` reads in batches, and after each second stores how far it has come, as `ServerState.ReadProgress`. The next attempt
continues there, in the same epoch and for 7 days. A byte that changes after an earlier attempt has read it is then missed. No client can
avoid that and still end, if none of its processes lives for the whole download. A read-back below a second stores nothing.

**Tests.** Both cases of `TestPushEndsAlthoughEveryAttemptIsShorterThanItsReadBack` failed before. The script now ends in attempt 4.

`TestResumedPushUsesADeltaOnlyWithItsBase` failed its own precondition in 1 of 30 cases, also on 0.3: at 2 MB, the first server's share of
the link had sometimes not reached the first delta. It now kills at 3 MB of 8. Its second case reuses the branch's name, as parts of
other branches are no longer resumed.

**Cost.** A few more round trips for a read-back of more than 64 objects.

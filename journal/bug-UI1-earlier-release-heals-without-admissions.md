# UI1: a server that release 0.3 heals gets no admission of the other

**Found by** the tester of server identity.

**How it showed.** A server was replaced. The other one was restored from an older backup, and a lab of release 0.3 healed it. A clone of 0.4 that still named the
retired server then healed that, and its pushes exited 0 without the replacement.

**Cause.** Markers were copied only when 0.4 started an epoch. The [healing block](bug-TS5-retired-server-still-returns.md) was only on the other server, so 0.3 could
heal that one from the replacement.

**Fix.** Each step copies the other server's latest admission, and both servers get the healing block.

**Tests.** `TestMaintenanceCopiesTheAdmissionToAServerThatAnEarlierReleaseHasHealed` and `TestEarlierReleaseCannotHealTheOtherServerFromAReplacement` fail without the
fix. With the real 0.3, the push to the retired server exited 0 before and exits 5 now, also if `buckets/` is deleted on the replacement.

**Cost.** Once 0.4 has healed one server, 0.2 and 0.3 heal neither. After the first epoch, a step lists the markers twice on each server.

**Second fix.** A clone that named the retired server could heal it before the restored server had the admission again. Now each step that finds a server retired
gives it the stale flag and a copy of the admission. That copy counts until a later admission, so the server stays retired whatever the other one loses.
`TestRetiredServerStaysOutOfServiceAfterTheOtherLosesTheAdmission` fails without it, and `TestServerThatIsAdmittedAgainStaysInServiceAfterTheOtherLosesTheAdmissions`
checks that a `repair` ends it. With the real 0.2 and 0.3, a lab then still healed both servers. So the retired one also gets the healing block, and the check of each new
epoch reads the copy (`TestPushFlagsARetiredServerThatAnEarlierReleaseHasHealedWithoutTheAdmission`). That costs a clone one more listing in each epoch.

**Still open.** If no step of 0.4 has reached the retired server between the replacement and the restore, neither of a clone's servers has a trace of the
replacement. The replies are those of a history without one, in which the push must succeed. The expected failure is
`TestKnownIssueRestoreToBeforeAReplacementReturnsTheRetiredServer`.

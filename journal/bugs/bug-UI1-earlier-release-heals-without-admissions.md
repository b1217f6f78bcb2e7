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

**Limit.** A clone that names the retired server can still heal it before the restored server has the admission again.
The expected failure is `TestKnownIssueRestoreToBeforeAReplacementReturnsTheRetiredServer`.

**No fix is possible** if the retired server was unreachable until that restore, and the clone was idle. In two histories, A is backed up, B is cut off, and A is later restored. In the first, C has replaced B meanwhile. In the second,
there is no C. The replacement cannot write to B, and the restore removes what it wrote to A. So a clone that was idle meanwhile reads the same bytes from A, from B
and from its own state, and has no address of C. The first history needs exit 5. The second needs exit 0, since the pair must recover without an operator.
Only wiping B, as the manual says, makes them differ.

**Attempt, undone.** A step that found a server retired stored the admission and the healing block in that directory. It then stayed out of service after the other
server's restore, also beside the real 0.3, provided that 0.4 had reached it before. That caused [WR1](bug-WR1-test-copy-retires-a-server.md).

**Review.** The argument holds under those two conditions, which its first version did not state: the manual promises that a pair heals itself. If a client
has reached the retired server before the restore, the histories can differ, as the attempt shows. That part is unfixed, and not impossible.

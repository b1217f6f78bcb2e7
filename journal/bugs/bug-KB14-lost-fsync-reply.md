# KB14: a failed fsync whose reply is lost goes unnoticed (open if its writer dies)

**Found by** the work on failure detection; the tester of limits reproduced it.

**How it showed.** Three pushes exited 0 over SFTP. Once the bytes were evicted, a clone exited 8.

**Cause.** The retry had a new nonce, and its fsync succeeded. The running hash of every later position covered the first attempt, which the
disk lacked.

**Fix.** On a serial connection the unacknowledged bytes are appended again until that is acknowledged, and a barrier follows. Replay treats
adjacent copies as one entry. A local path always returns the error, and `bkv-fileserver` repeats it.

**Test.** `TestFailedSyncWithALostReplyLosesNothing` loses the reply to each append in turn; all 11 cases fail on 0.3. The simulation
reports the mutation that omits the repetition. The script passes.

**Cost.** A lost reply costs two round trips instead of one. This changes a fault test: `TestRoundTripCountAfterAResetDuringAnAppend` permits
that one more for `lengths`.

**Changed fault test.** After such a remount, the auditor of the simulation also accepts a checkpoint that equals the replay of the record from
before the remount. The first copies of a seal are gone, which moves its offset, and `AreTablesEqual` ignores that by design.

**Rejected.** A whole new attempt behind the repetition could loop forever on connections that last for one long entry. Taking the
repetition as the end of the durable prefix is unsound, since a late copy can extend it with unsynced bytes. Sending both in one append
loses the entry if only that append arrives and fails.

**Separated copies** are fixed by entry copies: see [TP10](bug-TP10-lost-fsync-reply-with-rival.md).

**Still open.** The writer dies or gives up before its repetition, its first append arrives only after the barrier, or the bytes are evicted
between another client's read and the entry copy. `TestKnownIssueFailedSyncOfAKilledWriterBreaksALaterPush` is the expected failure. The loss
shows once the bytes are evicted, and `repair` recovers from the other server or from the clones.

**Why.** Later clients get equal replies whether that fsync failed or not, so none can report the failure, and a server has no operation
that writes those pages again. Surviving it is costly, not impossible: each push would store an entry copy of every entry of others before its
own that it has not seen copied. That is one more round trip on each server, and in a storm of n pushes about n²/2 copies. Copies would then
also replace ordinary corruption, which earlier releases heal differently.

**Attempt, not kept.** Before it extended its durable prefix, a client copied each earlier entry that had no receipt, and that no checkpoint or
quoted position covered.

- With copies only on serial connections the test still failed, as its later writer has another transport. With copies on every transport it passed.
- A push took 6 round trips instead of 4, even alone, since nothing confirms the last receipt.
- 300 simultaneous pushes to one server (in one process, 50 ms for each request, one run) all succeeded. They stored 16,773,070 bytes of copies for
  94,766 bytes of `lengths`. Readers take at most 64 MiB of copies for 16 MiB of the record, so by extrapolation the rule is void after four such storms.

**Leads, not built.** The rollback of the dead writer's lock cannot make the copy: other pushes exit 0 before the lock expires, and its deletion is
pipelined behind the entry. A writer could store its own entry before it appends it, which is linear. A reader must then find its offset from the running hash.

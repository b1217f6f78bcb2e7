# KB14: a failed fsync whose reply is lost goes unnoticed (partly open)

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

**Still open.** The writer dies first, another entry separates the two copies, or the append has several entries.
`TestFailedSyncWithALostReplyBeforeAnotherEntry` is the expected failure. The loss shows once the bytes are evicted, and `repair` recovers
from the other server or from the clones.

**Why.** A fix is costly, not impossible. If the writer dies, later clients get equal replies whether that fsync failed or not. A writer that
lives, as in the expected failure, can see that another entry separates its copies, but not whether the fsync failed. Treating each lost reply
as a loss would take a server out of service on one transfer in twenty, against P8 and P16; doing so only for separated copies was not tried.
A rewrite in place is no operation of a server. In a new format, each writer could repeat the unconfirmed entries before its own, with their
offsets. That adds an append and most of the record's size to every push, and excludes earlier releases. It was not built.

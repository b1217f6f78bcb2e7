# TA7: a late fsync hides the writeback error of the next attempt (open)

**Found by** the review of a proposed fix of [TA6](bug-TA6-lost-reply-restarts-short-pieces.md). It is shown with a model of Linux's error reporting,
and has not been reproduced on a real disk.

**Steps.** Every byte of an append reaches a pack, and the connection ends. Its fsync runs only after the next attempt has written bytes to that file and
closed its handle without an fsync, and it fails.

**Effect.** The push exits 0. The page cache serves those bytes until they are evicted. `verify` then reports them, and `repair` restores them from the
other server or a clone.

**Cause.** Linux reports a writeback error to the handles that are open at that time, and to later ones only if nobody has received it. The late fsync
receives it, and its reply is lost. I3 assumes that the attempt's last fsync reports the errors of all its bytes. That holds if one handle writes them all.
A continued append has one for each piece. Over SFTP, also in release 0.3, a long append has one for each segment, and the first attempt of an ordinary
push has one for each window.
`bkv-fileserver` is affected only if it is restarted without a remount, as it refuses every write after a failed fsync.

**Attempt, undone.** An fsync through each segment's own handle covered every repeated append that is not continued. It made large pushes
about ten times slower ([XR2](bug-XR2-fsyncs-shrink-the-segments.md)). The interrupted piece of a continued append has no handle left in any case.

**Why it is open.** No reply differs from those of a late fsync that has succeeded, or of one that never ran. A fix has to avoid the file: after an append
without a reply, each later one with several handles would need a new pack. A slice has its data and its index in one pack, so both would be sent again, and
each interruption of a large push would cost a pack and its lock. Truncating the doubtful bytes is worse, as a late truncate removes committed ones.
Neither was built.

**Test.** `TestKnownIssueLateSyncHidesTheWritebackErrorOfTheNextAttempt` is the expected failure.

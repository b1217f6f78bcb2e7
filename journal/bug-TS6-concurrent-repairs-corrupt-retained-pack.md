# TS6: concurrent repairs corrupt a retained pack (partly open)

**Found by** the second tester of repair.

**How it showed.** Release 0.3 truncated a retained pack, and two clones ran `repair` at once. Both exited 0, the pack was longer than
before, and its saved push could not be restored.

**Cause.** The copy is restored by a stat and an append, so both clients appended the same chunk. Only sizes are compared afterwards.

**Fix.** The stat and the append of each chunk run under a lock in the pack's marker.

**Test.** `TestConcurrentRepairsAppendTheCopyOfARetainedPackOnce` failed before the fix (12,704 bytes instead of 8,431), and the script now passes.
`TestRepairIgnoresAnExpiredLockOfARetainedPack` covers a killed holder.

**Cost.** Three more requests for each restored MiB. After a repair is interrupted under the lock, the next one waits for the lock timeout.

**Still open.** An append that fails for the client, and arrives after the stat of its retry, still duplicates a chunk:
`TestKnownIssueDelayedAppendCorruptsARetainedPack`. The bytes stay intact in the marker, but no command reads them again. Three fixes were
considered, and none was written:

- Truncating the pack where it differs from its copy. The copy has no checksum, so a corrupt copy would destroy an intact pack.
- Waiting for the lock timeout instead of retrying. Each failed transfer would cost that wait, and a longer delay would still corrupt the pack.
- Reading uncommitted bytes from the copy, and never appending. This looks right, but changes every reader of packs, for which there was no time.

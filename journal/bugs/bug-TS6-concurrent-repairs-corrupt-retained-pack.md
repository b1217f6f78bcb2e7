# TS6: concurrent repairs corrupt a retained pack

**Found by** the second tester of repair.

**How it showed.** Release 0.3 truncated a retained pack, and two clones ran `repair` at once. Both exited 0, the pack was longer than
before, and its saved push could not be restored.

**Cause.** The copy was restored by a stat and an append. An append has no offset, so a chunk that arrived twice displaced the later ones.

**Fix.** Nothing is appended to a retained pack. During a repair, a read that reaches the end of the pack continues in its copy
(`ReadPackFile`), for uncommitted bytes only. The push is written to a new pack, as before.

**Test.** `TestConcurrentRepairsRestoreAPushFromTheCopyOfARetainedPack` and `TestDelayedAppendDoesNotPreventTheRestoreFromARetainedPack`
fail without the fix. `TestCopyOfARetainedPackDoesNotHideTheLossOfCommittedBytes` guards its limit.

**Tried first.** A lock around each stat and append. It did not cover an append that arrives after its own retry. Its test, which held the
first append, once failed in CI with a doubled chunk, probably because the held append was retried. The lock is deleted, with that test and
the test of an expired lock. The new tests check the restored values instead of the pack's bytes.

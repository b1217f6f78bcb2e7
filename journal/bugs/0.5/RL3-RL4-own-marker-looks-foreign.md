# RL3, RL4: a recreated directory with this clone's own marker conflicted for good

- **Found by** an independent review of the fix of CN6. Release 0.5 refused every recreated directory.
- **How it showed.** After `rm -r previous; mv current previous`, no file of `previous/` was imported again (RL3). The same held for a recreated directory whose watcher was killed just after it had written the marker (RL4).
- **Cause.** A directory counted as recreated only without a marker, or with the former one of its own path. Its first new marker was written before the clone had stored it.
- **Fix.** A marker that any binding expects is this clone's, as it already was for new files. The new marker of a recreated directory is durable first, under a key of its own, since the recorded directory may still return.
- **Cost.** One more durable write for each import of a recreated directory.
- **Test.** `TestDirectoryThatIsRenamedOverAnotherIsImported`, `TestCrashAfterTheMarkerOfARecreatedDirectoryLeavesItRecreated`.

# A write beside `gc` failed on the lock file of a retired pack

- **Found by** a full CI run, in which `TestReadersWritersAndPushesRunBesideCollections` failed. It repeated about once in 800 runs under load.
- **How it showed.** A command that writes to the clone exited 1 with `stat .bkv/locks/pack-N: no such file or directory`. It changed nothing.
- **Cause.** A compaction retires a pack, releases its lock, and deletes the lock file. A writer that had read the manifest earlier could lock that file in between.
  It then examined the file's identity before it read the manifest again, which would have shown that the pack is retired.
- **How it was found.** By reading, and then with random pauses before the file operations of four processes on one store in memory: 20,000 collections gave this error and no other.
  The same pauses around whole commands ran only 160 collections in the same time, and gave none.
- **Fix.** The writer skips a pack whose lock file has disappeared.
- **Test.** `TestWriterSkipsAPackWhoseLockFileACompactionDeletes` forces that interleaving.

# TS9: the files of a recreated directory conflicted if the watcher could not mark it

- **Found by** a test of 8ab3b144, with `exclusive = true` on a read-only mount, as under the systemd unit.
- **Cause.** A directory counted as recreated only if it accepted a marker, since only then does the absence of one show that no other clone has used it. `exclusive` declares just that.
- **Fix.** An exclusive directory needs no marker for this.
- **Wrong guess: that is all.** The substitute for a marker covers the directory and the clone's store, so a restored clone would look like a recreated directory, and could import a reverted version again.
  Each binding now records its store, and the rule needs the same one.
- **Cost.** One more entry for each directory. Every scan of an exclusive import adds the missing ones, since a clone of release 0.5 has none, and its first recreated directory conflicted.
- **Test.** `TestReadOnlyDirectoryCanBeRecreatedIfItIsExclusive`.

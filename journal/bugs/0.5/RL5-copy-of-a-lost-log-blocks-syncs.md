# RL5: the copy of a recreated log referred to a lost segment, and no sync succeeded again

- **Found by** an independent review of the fix of US19. Release 0.5 made no such copy.
- **How it showed.** After an accepted loss, a lab whose log was created again saved no later file.
- **Cause.** The copy adds keys for values that the lab may have freed, and a push refuses a new value with a lost object.
- **First fix.** On a remote with an accepted loss, the import checks the objects of the segments. If one is lost, or a list of chunks is not local, it warns instead of copying. The history keeps the other lines.
- **Rejected.** Downloading the segments first, which would stop the import of that log for a whole outage.
- **It was incomplete.** A loss that the lab learned of only after the copy still blocked its syncs, until a `reset`.
- **Fix.** An import commits only values that the clone has. Any other copy waits in the clone's record, and a successful sync then pushes it as a child of the remote head. That push reads the bytes back as any other does.
  If they are lost, the copy is dropped with a warning, and the branch never had it. This replaces the check of the accepted losses.
- **Also rejected.** Reading the segments before the commit, which stops the scans for that time, and leaves a window. Rewriting the unsent commits, which helps only once a person has accepted the loss.
  Pushing a key whose value is lost, which would break the rule that a push reads back every byte.
- **Cost.** One more push and commit for such a copy, and a merge if the lab commits before it has pulled that. The copy waits while one server is down.
- **Test.** `TestRecreatedLogGetsNoCopyOfALostSegment`, `TestCopyOfALogWithALostSegmentBlocksNoSync`, `TestPendingCopyOfAFreedLogIsSavedOnceAfterFaults`.

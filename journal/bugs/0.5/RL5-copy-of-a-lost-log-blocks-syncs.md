# RL5: the copy of a recreated log referred to a lost segment, and no sync succeeded again

- **Found by** an independent review of the fix of US19. Release 0.5 made no such copy.
- **How it showed.** After an accepted loss, a lab whose log was created again saved no later file.
- **Cause.** The copy adds keys for values that the lab may have freed, and a push refuses a new value with a lost object.
- **Fix.** On a remote with an accepted loss, the import checks the objects of the segments. If one is lost, or a list of chunks is not local, it warns instead of copying. The history keeps the other lines.
- **Rejected.** Downloading the segments first, which would stop the import of that log for a whole outage.
- **What remains.** A loss that the lab learns of only after the copy still blocks its syncs, until a `reset`.
- **Test.** `TestRecreatedLogGetsNoCopyOfALostSegment`, `TestKnownIssueCopyOfALogBlocksSyncsAfterALaterLoss`.

## A second fix, which was undone

In 460653c5 the copy of a freed value waited in the clone's record, and a successful sync pushed it as a child of the remote head. A lost segment then cost only the copy. An independent test found two faults, both worse than the bug:

- The waiting copy outlived `reset --hard`, so the next sync published lines that the reset had dropped.
- Under `--ff-only`, the lab committed again before it had pulled its own copy, and then never synced again.

Also rejected: reading the segments before the commit, which stops the scans for that time and leaves a window; rewriting the unsent commits, which helps only once a person has accepted the loss;
and pushing a key whose value is lost, since a push reads back every byte.

# TL15: after a lock file is deleted, a watcher overwrites a commit

**Found by** a later tester of the local store and lazy clones.

**How it showed.** The only copy of a commit failed its checksum.

**Cause.** Two processes owned one pack, and the first wrote at its cached length.

**Fix.** As for TL14. The writer also does not truncate a pack that it has lost.

**Test.** The tests of TL14 cover it. The script passes.

**Cost.** A deletion between the check and the write is not caught, nor that of the manifest's lock during a commit.

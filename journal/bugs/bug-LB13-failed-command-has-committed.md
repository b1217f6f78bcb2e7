# LB13: on a full disk, a command exits 1 but has committed

**Found by** the tester of one lab machine, the tester of clients (CL11) and the stress tester (ST8).

**How it showed.** A failed import had staged or committed.

**Cause.** The edit was visible in `manifest` before the copy had space for it.

**Fix.** An append reserves its space in the copy first, and a rewrite writes both files before it renames one. After a later error,
the writer completes the commit in new files. Truncating the edit was rejected, because readers take no lock and may have used it.

**Test.** `TestCommitThatFailsOnAFullDiskChangesNothing`, `TestCommitThatFailsOnOneErrorChangesNothing` and
`TestCommitThatFailsVisiblySaysSo` fail on 0.3. The three scripts pass.

**Cost.** One more write for each commit. If the disk fails a sync and then the rewrite too, the change is visible, and the error says
so.

# DR4: `remote status` hides a missing commit if the cursor is unreadable

**Found by** the review of the design.

**How it showed.** It exited 0 after `repair` had found a commit without a copy, if the scrub's cursor was deleted or its read failed.

**Cause.** The count came only from that derived file, and a failed read gave 0.

**Fix.** It also reads `packs/unrepaired-loss`, and a failed read makes the server `unreachable`.

**Test.** `TestStatusShowsAMissingCommitWithoutTheCursor` fails on 0.3. The script passes.

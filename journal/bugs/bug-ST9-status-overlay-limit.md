# ST9: `remote status` and `ls-remote` fail while a server is far behind

**Found by** the tester of sizes and limits.

**How it showed.** One server had missed 230 commits of 900 KB. `remote status`, `ls-remote` and `main@{now}` exited 1.

**Cause and fix.** Ordering two heads stored each commit between them in an overlay, which refused more than 192 MiB. It now uses a temporary
file ([ST5](bug-ST5-verify-overlay-limit.md)), and the commits are downloaded in bulk ([TL11](bug-TL11-history-commit-by-commit.md)).

**Test.** `TestOverlayStoresObjectsBeyondItsMemoryLimit` and `TestLongHistoryIsNotDownloadedOneCommitAtATime`. `repro_status_overlay_limit.py` passes.

**Cost.** Each such command downloads those commits again, since it stores nothing in the clone.

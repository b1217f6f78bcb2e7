# O19: `remote status` of a copy flags the real server

**Found by** the tester of the operator's tools.

**How it showed.** `remote status COPY STORE2` took the real first server out of service. It could also stay at exit 8 after
`--accept-loss`.

**Cause.** The copy looked restored, so the client set the peer stale flag on the real second server.

**Fix.** A client that has never used a URL flags only that directory. A really restored server is out of service through its own flag. The
second symptom did not show with the new `--accept-loss`.

**Test.** `TestStatusOfACopyLeavesThePairInService` fails on 0.3. `TestStatusShowsAMissingCommitWithoutTheCursor` checks the status after an
accepted loss.

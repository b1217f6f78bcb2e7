# CL3: a paused writer blocks every transfer without a timeout

**Found by** the tester of clients, and by the reviewer of the design (DR5).

**How it showed.** With an `import` paused, a watcher's sync waited for the write lock while it held the remote's, so `fetch` and `push`
hung.

**Cause.** Only the remote's lock had a heartbeat, and the waiting sync kept renewing it.

**Fix.** The write, configuration and baseline locks have the same heartbeat. A command behind a paused holder exits 6 after the retry
timeout, and names the cause. A running holder is still waited for.

**Test.** `TestPausedWriterEndsASyncAndSoBlocksNoOtherTransfer` fails on 0.3. Both scripts pass.

**Cost.** One unsynced file write for each acquired lock. A `put` behind a paused writer now exits 6 instead of waiting for it to resume.

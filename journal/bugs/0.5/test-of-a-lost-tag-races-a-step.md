# The test of a lost partial push raced a background step

**Found by** CI, where `TestLostPartialPushReturnsWithItsTag` failed. On a busy machine its case "author, stale server" failed in 11 of 720 runs.

**How it showed.** After the author's fetch, a server lacked the tag. It had it 2 s later, without another command.

**Cause.** The test was wrong. It turned the author's maintenance off, and then replaced all of its options. The first fetch thus started a step in the background, which was pushing the tag back when the test read the servers.

**Fix.** The author starts no step, so the command under test has to restore the tag itself. 600 runs then passed.

# TA5: a push fails if the last bytes of each cut connection arrive late

**Found by** the tester of short connections. It is a case that the fix of [KB27](bug-KB27-short-connections.md) misses. No data is lost.

**Steps.** Push one value of 250 KB to OpenSSH through a proxy that cuts each connection after 100 KB, and delivers another 40 KB of it 150 ms after
the client has seen the cut.

**How it showed.** Exit 6 after 10 to 22 MB of upload, in 6 of 6 runs. The error says "the server's refs keep changing", although no ref changes.
If those bytes never arrive, the push exits 0.

**Cause.** `sendWithContinuation` trusts one size check for each piece. Bytes that land after it are sent twice, which only the final read-back notices.
The whole append then starts again. Two such results give `errSharedPack`, which the push reports as `errUnconfirmedPlan`.

**Fix.** After one displacement, a continued append waits before each piece until the file's size has been stable for a second. After another, it also sends
pieces of 16 KiB, which a link that limits each request does not interrupt. Short pieces are the last resort: if one arrives whole and its reply is lost,
its fsync may have failed, and the append starts again.

**Test.** `TestPushEndsIfTheLastBytesOfEachConnectionArriveLate` was the expected failure. The scripts of TA5 and TA1 pass.

**Limit.** If connections are cut whatever the size of a request, and their last bytes always arrive over a second late, no piece follows the previous one.

# RW4: after an outage, a reader that retries never reaches a slow server

**Found by** an independent tester, with a lazy clone in Python and HTTP servers that answer in 5 s.

**How it showed.** After one outage of 30 s, 11 of 11 reads failed with "no progress for 30s", each within 8 s.

**Cause.** Since the fix of [CO13](CO13-push-outlasts-the-retry-timeout.md), a request that follows an unanswered one gets an eighth of the timeout. Each such failure renewed that silence, and the sessions of a lazy clone last as long as its process.

**Fix.** A silence ends half a timeout after its first expiry. Only the start of a request ends it, since one that is still waiting would restore it at once.

**Cost.** For those 15 s, a server that needs over 3.75 s still counts as down.

**Test.** `TestRetriesAfterAnOutageReachASlowServer`.

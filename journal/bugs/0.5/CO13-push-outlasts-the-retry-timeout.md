# CO13 and FL6: a push to silent servers outlasts the retry timeout

**Found by** the independent check of 9dcd9345.

**How it showed.** A large upload took 3 to 6 retry timeouts to exit 6. A sync that lost both servers after its first entry took 2.

**Cause.** After an append had timed out, its side file and each queued part got a new timeout. After the second server had timed out, the receipt on the first got a new one.

**Fix.** A timeout of an append fails that server. A receipt, which only narrows a date, gets a quarter of the timeout.
That left 2.0 timeouts for a large upload over SFTP, and 3.5 to 4.5 if both servers became silent at the first entry, since every further request still began a new timeout.

All requests to a server now share one. The client records how long requests have waited without any progress, and a request that starts within 4 s continues that wait. The monitor's pings of the second
server count too, so the two timeouts overlap. A large upload over SFTP now fails after 1.2 timeouts.

**Cost.** After a timeout, each further request of that command gives a returning server only an eighth of the timeout to respond, [for half a timeout](RW4-retries-renew-a-silence.md).

**Tests.** `TestPushToSilentServersWaitsForNoFurtherRequestAfterATimeout`, `TestEntryToSilentServersTakesOneRetryTimeout`, `TestRequestContinuesTheWaitOfAnUnansweredOne`.

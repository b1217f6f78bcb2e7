# CO13 and FL6: a push to silent servers outlasts the retry timeout

**Found by** the independent check of 9dcd9345.

**How it showed.** A large upload took 3 to 6 retry timeouts to exit 6. A sync that lost both servers after its first entry took 2.

**Cause.** After an append had timed out, its side file and each queued part got a new timeout. After the second server had timed out, the receipt on the first got a new one.

**Fix.** A timeout of an append fails that server. A receipt, which only narrows a date, gets a quarter of the timeout.
This is no shared deadline. Over SFTP a large upload was measured at 2.0 timeouts. Without a pipeline, as over HTTP, an entry still gets five attempts of half the timeout: 2.8 timeouts in all, in simulated time.
If both servers become silent at the first entry, the push takes 4.5 timeouts (`TestKnownIssueEntryToSilentServersOutlastsTheRetryTimeout`).

**Cost.** None.

**Tests.** `TestPushToSilentServersWaitsForNoFurtherRequestAfterATimeout`.

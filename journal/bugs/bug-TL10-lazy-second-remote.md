# TL10: a lazy clone waits one retry timeout for each download while its first remote is down

**Found by** the tester of clients.

**How it showed.** With `origin` down and a second remote up, an export took 21 retry timeouts.

**Cause.** Each batch started at the first remote.

**Fix.** A batch starts at the remote that served the last one.

**Test.** `TestDownloadsStayWithTheRemoteThatAnswers` fails without the fix. The tester's script passes.

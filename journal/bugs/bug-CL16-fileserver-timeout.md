# CL16: two request forms escape the file server's timeout

**Found by** the tester of clients.

**How it showed.** `OPTIONS *`, or an unknown `Expect`, with an incomplete body kept its connection open.

**Cause.** net/http answers those without the handler, which set the deadlines.

**Fix.** The server has a `ReadTimeout`, which the handler extends as before.

**Test.** `TestSilentClientOfARequestWithoutAHandlerIsDisconnected` fails on 0.3. `repro_fileserver_timeout.py` passes.

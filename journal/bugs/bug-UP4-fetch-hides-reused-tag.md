# UP4: a fetch exits 0 without a saved tag while a server is out of service

**Found by** the tester of the fixes of pushes.

**Cause.** The fix of D6 reported a reused name only after a read of both servers.

**Fix.** Any fetch that sees another commit for a provisional tag exits 3.

**Test.** `TestFetchReportsAReusedTagWhileAServerIsOutOfService` was the tester's expected failure.

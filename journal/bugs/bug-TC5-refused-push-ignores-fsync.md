# TC5: a large push that loses a race discards a failed fsync

**Found by** the tester of the core protocol, on 0.3.

**How it showed.** The push exited 3, both servers stayed `ok`, and after a power loss one served nothing.

**Cause.** That of D1, in `Transfer.Drain`.

**Fix.** That of D1: no caller needs to see the error.

**Test.** Those of D1. The tester's script passes.

# TH5: every command takes 15 s while one server hangs

**Found by** the tester of the fixes of hangs.

**How it showed.** With one server that accepted connections and answered nothing, transfers and lazy reads grew from 0.9 s to 15 s.

**Cause.** The fix of CL12 doubles the timeout of such a server, which may only be slow.

**Fix.** None. It is the recorded cost of that fix, and within the promised 1.5 retry timeouts. A slow and a hung server give the same
replies until the slow one answers.

**Test.** None, as no promise is broken.

# RW2: a command that waits for the agent's only connection reports a working server as dead

**Found by** an independent tester, with OpenSSH behind a proxy that delays each login by 3.5 s.

**How it showed.** Beside a long push or download, another command exited 5 with "no reply for 5.5s, while the other server answers".

**Cause.** Since 1e894415 and d0f65cff, a command waits up to 9 s for the one connection to a busy server. Its timeouts counted that wait as the server's silence.

**Fix.** The pool sends the waiting request `SignalLeaseWait` once a second, and at the end of its wait. That restarts the timeouts, and leaves the evidence about the server unchanged.
The signal of a candidate is ignored: it may wait behind the very connection that has stalled, and would hide a frozen server.

**What failed.** My first fix sent the signal of a full queue, and only while the holder got replies or expected none. It left 2 of 8 commands failing. Those had waited 3 s behind a login that sshd had not yet answered, and then 3.5 s for their own.

**Cost.** Within two minutes of a slow login, a command that waits behind another notices a frozen server up to 3 s later, and a hung disk up to 9 s later.

**Tests.** `TestRequestThatWaitsForASharedConnectionGetsRepeatedSignals`, `TestOnlyTheCurrentConnectionsWaitForALeaseIsNoSilence`.

# RW2: a command that waits for the agent's only connection reports a working server as dead

**Found by** an independent tester, with OpenSSH behind a proxy that delays each login by 3.5 s.

**How it showed.** Beside a long push or download, another command exited 5 with "no reply for 5.5s, while the other server answers".

**Cause.** Since 1e894415 and d0f65cff, a command waits up to 9 s for the one connection to a busy server. Its timeouts counted that wait as the server's silence.

**Fix.** The pool sends the waiting request the signal of a full queue, about once a second, while the connection's holder gets replies or expects none. A connection whose reply is overdue gives no such signal.

**Rejected.** A signal for the whole wait: the replacement of a stalled connection waits behind that very connection, and would hide a frozen server. Counting keepalives: they also arrive from a server whose disk hangs.

**Cost.** If the holder is idle and the server frozen, each such wait postpones the verdict by up to 3 s.

**Test.** `TestWaitForASharedConnectionIsSilenceOnlyIfTheServerOwesAReply`.

# CL12: a server that has become slow is never used again

**Found by** the tester of clients.

**How it showed.** Once one HTTP server took 1 s for each request, every sync of a shared branch and every fetch exited 5.

**Cause.** The timeout came from the stored latency, which only a successful read updated.

**Fix.** A timeout doubles the stored limit of that server, up to half of the retry timeout. The prototype did so only for a host that had
responded, so a link whose handshake had become slower than 0.5 s stayed unused. Such a host gets up to 5 s.

**Test.** `TestServerThatHasBecomeSlowIsUsedAgain` fails without the stored limit, at 1 s and at 4 s. `repro_slow_server_never_used.py`
passes.

**Cost.** During an outage in which the host is silent, each command after the first few waits 5 s instead of 0.5 to 1.6 s. With a host that
accepts connections and hangs, it waits up to 15 s. A refused connection costs nothing more.

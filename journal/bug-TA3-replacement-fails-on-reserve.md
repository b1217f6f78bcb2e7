# TA3: the repair of an emptied server fails if no connection outlasts 256 KiB (open)

**Found by** the tester of short connections. It is a case that the fix of [KB27](bug-KB27-short-connections.md) misses. No data is lost.

**Steps.** Push one small value to a pair, and empty one server's directory. Run `repair` through a proxy that cuts each connection after 200 KB of upload.

**How it showed.** Exit 6 at `replace "reserve"`, over HTTP and OpenSSH, in 5 of 5 runs. The server stays empty. Over OpenSSH each command leaves 16
temporary files in its root. With cuts after 300 KB the repair exits 0.

**Cause.** `Server.Create` requires the file `reserve`, which is one atomic replace of 256 KiB. By reading, `remote init` has the same limit.

**Fix.** None was attempted, for lack of time. `Create` could leave that file to maintenance, which restores it. Meanwhile, run `repair` on a better link.

**Test.** `TestKnownIssueReplacementFailsIfNoConnectionOutlastsTheReserve` is the expected failure. Its repair then succeeds with cuts after 300 KB.

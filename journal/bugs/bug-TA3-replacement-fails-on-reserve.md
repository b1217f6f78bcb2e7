# TA3: the repair of an emptied server fails if no connection outlasts 256 KiB

**Found by** the tester of short connections. It is a case that the fix of [KB27](bug-KB27-short-connections.md) misses. No data is lost.

**Steps.** Push one small value to a pair, and empty one server's directory. Run `repair` through a proxy that cuts each connection after 200 KB of upload.

**How it showed.** Exit 6 at `replace "reserve"`, over HTTP and OpenSSH, in 5 of 5 runs. The server stays empty. Over OpenSSH each command leaves 16
temporary files in its root. With cuts after 300 KB the repair exits 0.

**Cause.** `Server.Create` requires the file `reserve`, which is one atomic replace of 256 KiB. By reading, `remote init` has the same limit.

**Fix.** After three interruptions the file is appended in pieces, like the index files of [KB27](bug-KB27-short-connections.md). Maintenance
replaces a short one.

**Test.** `TestReplacementEndsAlthoughNoConnectionOutlastsTheReserve` was the expected failure. The script passes.

**Cost.** Over OpenSSH the three interrupted attempts still leave a temporary file each.

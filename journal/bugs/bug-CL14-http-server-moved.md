# CL14: a watcher saves on a server whose name has moved

**Found by** the tester of clients.

**How it showed.** An HTTP server was copied and its name moved, while the old machine kept running. A watcher reported `saved` with the
commit only on the old one.

**Cause.** The cache of HTTP connections was keyed by origin, with no lookup and no maximum age.

**Fix.** Each transport resolves the name before it takes a cached connection, and closes those to another address. No connection is reused
after 30 minutes, as over SFTP.

**Test.** `TestCachedConnectionEndsWithItsAddressOrItsMaximumAge` fails on 0.3. `repro_http_server_moved.py` passes.

**Cost.** One lookup for each command that reuses a connection.

**What remains (KB16).** A move behind a jump host, a proxy or a cached address changes nothing that the client can resolve, and the old
machine answers as the current one would. The maximum age bounds that, and unattended.md says to end the old machine's sessions.

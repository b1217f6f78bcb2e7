# N22: a server whose appends had become unsafe was not tested again

- **Found by** reading the code: it was a known issue of release 0.5, without a test.
- **How it showed.** In a test, the server of `pkg/sftp`, which ignores the append flag, got an append without a probe, as it would from a clone that has written before. That overwrote the start of the file.
- **Cause.** A clone stored that it had probed a URL, and nothing ended that.
- **Fix, for the program.** The handshake shows whether a connection has OpenSSH's SFTP server. On any other, the first append waits for a test of appends through two handles.
  That costs such a server 11 requests and 10 round trips for each command that writes, and OpenSSH nothing.
- **Still open** for a file system behind OpenSSH. The kernel chooses the offset of an `O_APPEND` write, so a test from one client should also pass on NFS, which is the likely case; that was not tried.
  A `statvfs` would show the move, but protects only if the first write waits for it: one more round trip and about 8% of the server's time in every push.
  Beside the first write it costs one request, but the pack's own check of its marker then notices as much. A test on each connection would bring back the directory lock of [the probe](../../sftp-requests.md#first-pushes).
- **Test.** `TestAppendRefusesServerThatOverwritesWithoutAProbe`; `TestKnownIssueAppendOverwritesBehindOpenSSH` for the rest.

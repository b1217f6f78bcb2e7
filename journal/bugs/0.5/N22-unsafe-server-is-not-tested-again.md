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

## An admission tested only a new directory

The manual said that `repair --admit` probes the storage, but a directory that had moved and kept its name got no probe. Now it does (`TestAdmissionProbesAMemberThatHasKeptItsName`).

## No test ends the rest

The guess above was tried on a FUSE file system that drops `O_APPEND`, and writes at the offset that the kernel gives it. Two mounts of one directory stood for two hosts.

| case | result |
|---|---|
| the probe of `remote init`, through one mount | passes |
| two writers append 2,000 lines each through one mount | 4,000 lines |
| the same through two mounts | 2,000 lines |

So a probe before every write would accept this storage, which is unsafe only beside a second host. The filter of the expected failure is one that a probe detects, but no Linux file system behaves like it.
Refusing each file system without an ID would also refuse the safe case of one mount.

Nor does any check cover the filter. In one history the directory stays. In the other it moves after the last reply before an append, which may land minutes later. The client has the same replies in both, and the first needs that append.
That an append never overwrites is therefore a [requirement](../../../docs/guarantees.md#what-a-server-must-provide), which a probe can refute and cannot establish.

## Second reading of the argument

**It stays open.** The twin covers only a move while an append is in transit. After a move between two commands, `statvfs` gives another reply, and the objection above is its cost.
The fix to try is to send it once for each connection, with the first reads, to compare the ID of the file system with that of the clone's last probe, and to probe again if they differ. That would end the expected failure's kind of storage after a real move.
Storage that passes every probe and fails beside a second host is outside the requirements, and would remain.

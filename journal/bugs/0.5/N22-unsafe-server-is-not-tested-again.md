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

## Comparing the ID of the file system: tried, and not kept

Three prototypes compared the identity of the storage with that of the clone's last probe, which they kept in memory. Each ran against OpenSSH's SFTP server behind a filter, which delayed replies by 0.5 s to count round trips.
For the move, the filter changed `f_fsid` and cleared the append flag. The clone then pushed once, on a new connection or on the one that it had.

| `statvfs` is sent | round trips of a warm push, in four runs | move, new connection | move, kept connection |
|---|---|---|---|
| never, as today | 4 | packs, records and feeds are overwritten | the run timed out |
| before each command's first write | 5 | refused, nothing overwritten | refused, nothing overwritten |
| beside the first write | 4 | refused, but both packs are overwritten | the same |
| in the handshake | 4 | refused, nothing overwritten | packs, records and feeds are overwritten |

A small push appends to its pack in its first round trip, so a check that protects it costs a round trip, or is as old as the connection. No handle outlives a batch, so a kept connection does not prevent an unmount, and survives it.
One lab with such a connection is enough to overwrite a shared record.

The handshake's version is also not small. Connections are pooled by host, and would need the directory in their key. The agent's protocol needs a new version, and the clone's state a new field, which release 0.5 could not read.
And all three only start the probe, which the storage in [the experiment above](#no-test-ends-the-rest) passes. The expected failure, whose filter keeps the ID, is beyond them too.

A storm of probes was no obstacle by the sources, though no reboot was tried:

| file system | Linux derives `f_fsid` from | after a reboot or remount |
|---|---|---|
| ext4 | the UUID | the same |
| btrfs | the UUID and the subvolume | the same |
| ZFS | the dataset's `fsid_guid`; in 2012, the device number (openzfs/zfs issue 888) | the same |
| XFS | the device number | differs if the devices are renumbered |
| NFS | nothing, by [an earlier note](../../sftp-requests.md#first-pushes); not confirmed again | 0 |

After a renumbering, the first probe updates `buckets/probed-storage`, so only the labs that write before that would probe. XFS on another disk can also get the old device number.

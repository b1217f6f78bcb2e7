# SFTP in one round trip per operation

## Problem

A push is a chain of dependent operations, and it has to finish before `git push` does over the same sshd.
At a round-trip time of 40 ms and 12.5 MB/s, git pushes 700 KB in 0.98 to 1.05 s. The SSH handshake takes 10 round trips
and about 50 ms of CPU for both, which leaves room for about 13 more. SFTP needs a handle for every read, write and sync,
and the handle comes from a reply.

## Options

Round trips per operation, from `go test ./internal/transport/sftpfile -run '^$' -bench . -benchtime 10x`
(OpenSSH 9.2 behind a delaying proxy, on a shared machine; fractions are CPU and disk time):

| | pkg/sftp, 255 KiB packets, concurrent writes | batches with predicted handles |
|---|---|---|
| append 700 KB with fsync | 4.3 | 1.2 |
| read 4 KiB | 3.2 | 1.1 |
| list | 4.2 | 1.1 |
| connect and stat | 12.5 | 12.3 |

1. **pkg/sftp.** Every call waits for its reply, and a directory sync is three more calls. Six operations would use up the budget. Only one of its calls takes a context.
2. **pkg/sftp with cached handles.** Not built. A push touches most files once, so the cache would miss. Worse, a cached handle keeps
   writing to a file that another client has deleted or replaced, and SFTP version 3 has no inode number to detect that.
3. **Our own packets, waiting for each handle.** Two round trips. It is the basis of the fallback for other servers, which also waits between other requests.
4. **Predicted handles** (chosen). OpenSSH executes requests in order and reuses the handle that was closed last. If each operation is one
   uninterrupted sequence from open to close, the handle is always 0, and the whole sequence can be sent at once.

The danger of 4 is a write to the wrong file. It cannot happen because no other handle is ever open: after a failed open, handle 0 is invalid.
The behavior is tested on each connection, in the round trip that starts the subsystem, and each open's reply is checked.
ProFTPD 1.3.8 gets the fallback, and passes the conformance suite except for the error class of a path below a regular file.

Six dependent operations with a 700 KB append now take 0.78 to 0.81 s, connection included (four runs, alternating with git's above).

## Costs

- About 700 lines of protocol code instead of a library call.
- A large transfer delays the requests behind it. They would share its TCP stream anyway.
- A read of unknown length fetches 1 MiB, and starts again if there is more. Continuing in a second batch could mix two versions of a replaced file.
  A listing of more than about 1,500 entries starts again likewise.
- A replace takes two round trips, because OpenSSH would execute a pipelined rename even after a failed write.

## What failed

- Pipelining the subsystem request, INIT and the feature test was expected to shorten the handshake. It only pays for the feature test:
  12.3 against 12.5. x/crypto always sends a `none` authentication and a key query, which cost two round trips that it has no option to skip.
- The first storage probe used the ordinary operations: six round trips and several fsyncs, enough to lose to git on a client's first push. It is now one batch without fsync.
- rclone 1.60 did not finish that batch within the probe's timeout, so a server without the fsync extension is now refused before it is sent.

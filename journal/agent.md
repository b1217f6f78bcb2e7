# Keeping connections

## Problem

A login costs a server 40 ms of CPU and the client about 11 round trips. A round of 300 small pushes spent 90% of its
server CPU on logins, and `sync --watch` logged in for every sync.

## What is shared

Only the last option was built. The others were rejected on reasoning, without measurements.

| option | why not |
|---|---|
| the SSH connection, with a channel for each command, as `ControlMaster` does | two round trips and a server process for each push; concurrent commands fail with `MaxSessions 1` |
| the transport's operations, as remote calls | error classes, partial reads, cancellation and progress would all cross the socket, and an older agent would run its own transport code for a newer command |
| one SFTP session, multiplexed among commands | the agent must renumber requests and keep batches whole, one command's bulk data delays the others, and no command can replace a dead connection alone |
| the TCP socket itself, passed as a descriptor | package ssh cannot export its cipher state |
| **an initialized SFTP channel, leased to one transport at a time as a byte stream** | chosen |

With a byte stream, `sftpfile` and `reliable` run in the command as they do without an agent. A killed agent is a reset, and a
paused one is a black hole whose writes arrive late. The protocol already tolerates both. On any error before the lease the
command logs in itself, so no error crosses the socket. The same pool serves a `Repository`'s own operations.

## Decisions

- **Reuse is decided from the bytes.** The first plan was a "clean release" message. It would trust the command, and race with
  its writer goroutine. `sftpfile.Tracker` follows packet boundaries, request IDs and handles instead. A channel with a partial
  packet or an open handle is closed: a leaked handle would make the next command's predicted handle name the wrong file.
- **Credentials.** The command resolves its own configuration and keys, and sends their digest. That keeps the cost of `ssh -G`
  in a warm push where it applies, and any edit of `known_hosts` costs one login.
- **Connections die together.** At first, a stall of 500 ms closed the idle connections of its class. Now an idle one must answer a
  ping before it replaces another, and the agent keeps one as a standby ([failure-detection.md](failure-detection.md)).
  HTTP connections still have such a rule, and are not lent, since they cost no login.
- **The name is resolved before each lease.** Sessions outlive sshd's listener, so a push could exit 0 on a machine that the name had
  left. A periodic lookup would leave a window, and 600 agents would send hundreds of queries a second. A failed lookup fails the
  lease, as it would fail a login. The cost is one lookup for each warm command whose URL has a name.
- **The relay's buffer is 64 KiB.** A default `bufio.Reader` split every upload into SSH packets of 4 KiB. In a prototype, the fix took
  the agent's CPU time for a standard push from 23 to 16 ms, and one thread took that for a small push from 5.9 to 4.7 ms.
- **Maintenance has its own class** of connections, opened on demand. Otherwise the step that follows a push would hold the one
  warm connection when the next push starts.
- **Suspend.** Ages use the larger of the monotonic and the wall clock. Only a backdated timestamp tests that, not a real suspend.
- **Commits wake the watcher through file notifications.** A message on the socket would need a call in everything that moves a
  branch, and would miss older programs and a watcher that is not the agent. A check each second remains for network file
  systems, and for more watchers on one machine than inotify allows (128 by default).

## Measurements

One machine of 32 cores that others were using (load average 40 to 200), two sshd, 40 ms round trip. Cold and warm alternated.
Ranges include every round. No push failed, and nothing was lost.

| case | runs | cold | warm |
|---|---|---|---|
| one small push, median of 5 | 3 | 0.82 to 0.90 s | 0.38 to 0.41 s |
| 100 small pushes, p99 | 3 of 2 rounds | 1.18 to 2.12 s | 0.73 to 1.10 s |
| their CPU time on both servers | | 8.0 to 8.5 s | 0.6 to 1.0 s |
| 100 standard pushes, p99 | 3 of 2 rounds | 1.78 to 2.37 s | 0.97 to 1.81 s |
| their CPU time on both servers | | 9.9 to 10.7 s | 4.0 to 18.0 s |
| 300 small pushes, p99 | 2 of 2 rounds | 3.34 to 4.05 s | 1.56 to 2.09 s |
| 300 standard pushes, p99 | 2 rounds; 5 rounds | 2.80 to 3.46 s | 2.89 to 4.36 s |
| watcher, commit to saved, median of 7; cold is c79c3ca | 3 | 1.19 to 1.32 s | 0.41 to 0.45 s |

The watcher's gain combines the login (about 0.47 s, as in the first row) and the former polling interval (0.25 s on average).
A push took 1.31 s with a paused agent, against 0.8 s with none. An idle agent has 3.4 MB of private memory.

**300 standard pushes gained nothing here.** The servers' CPU time for warm standard pushes varies by a factor of 4, and sshd's
logs show no login by a push. The guess that the 4 KiB write packets cause it was wrong: with 256 KiB, 50 pushes took the same
time and CPU. Contention in the shared kernel is the next guess, and was not profiled.

## Faults

`bkv-bench history --sftp --agents` ran to its end 11 times, with up to 175 kills and pauses of agents in a run. One run failed,
because the checker took every `recovered/BRANCH-HASH` for a branch that nobody had sent; its record was not kept. In the record of
a second occurrence, a clone had pushed a head back after a disk loss, as documented. The checker now compares such a head
with what was sent to BRANCH, and only after a loss. Six runs in the background, three of them without agents, are not counted: in
five, paused processes died at the moment that their parent shell ended.

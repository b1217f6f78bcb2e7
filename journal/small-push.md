# The cost of a small push

## Problem

300 warm small pushes had a p99 of 0.53 to 0.75 s on separate machines. Their three round trips take 0.12 s, and the floor took 0.19 s.

The figures below are from one virtual machine of 32 cores, at load averages of 70 to 330. Its file system is ext4 with `discard`
and without a journal. No other file system was measured, and no storm of 300 after the change.

## Where the CPU time goes

One push takes 20 to 22 ms in the command, 5 ms in the agent, and 3 to 10 ms on both servers together. The command executes only
16 million instructions in user mode, but has 1,100 page faults and 145 context switches. It syncs no local file.

| part of the command, in a profile of 24 ms | ms |
|---|---|
| exec, the runtime's start and package initialization | 5.9 |
| the runtime's monitor thread and scheduler | 2.5 |
| growing goroutine stacks | 2.3 |
| two reads and six writes of the servers' states: 1.4 ms of JSON, and 1.1 ms of file access | 2.5 |
| resolving the SSH configuration, and the leases from the agent | 1.2 |
| reducing `GOMAXPROCS` from 32 to 1 | 0.8 |
| opening the repository, its configuration and its lock | 0.9 |
| finding and reading the objects | 0.9 |
| socket I/O with the agent | 0.8 |
| the rest, mostly the protocol's requests; no part exceeds 0.4 ms | 6 |

Replaying the second server's tail takes 0.3 ms among 100 pushers.

## The lock directory

On the servers, `mkdir` and `rmdir` of the push's lock took 3.5 ms, and all fsyncs 1 ms. Both calls hold the kernel's lock on `locks/`
while they allocate or free the directory's block, so the pushes of a storm wait for each other. An empty file has no block.

A program made the system calls of 300 pushes on one server, with 40 ms between upload and commit:

| lock | p99 in four alternating rounds, ms |
|---|---|
| none | 199, 122, 119, 121 |
| a directory | 370, 465, 234, 302 |
| **an empty file** | **132, 118, 137, 134** |
| a symbolic link | 148, 104, 138, 124 |

With `bkv-bench storm --small --warm --pushers 100`, this change alone gave these medians of the rounds' p99:

| run | directory | file | worst round: directory; file |
|---|---|---|---|
| 1 | 0.87 s | 0.59 s | 1.02; 0.74 |
| 2 | 1.13 s | 0.75 s | 1.58; 1.18 |
| 3 | 0.76 s | 0.59 s | 0.82; 1.88 |

One quieter run gave 0.30 s, against 0.56 s for e58a721. The runs of 300 timed out on an overloaded host. The only two rounds that
compared both locks gave 1.00 and 1.48 s with a file, and 1.63 and 0.85 s with a directory.

Releases 0.1 and 0.2 ignore a lock that is a file, so format 1 keeps directories. So do HTTP and local paths, which would sync the file.

## Tried in the client

Each variant ran 60 or 120 pushes, in random order with the others.

| change | median CPU time | kept |
|---|---|---|
| compile the merge rules' patterns on first use | 0.4 ms less in the profile, for every command | yes |
| grow each goroutine's stack at its start, to 16 or 32 KiB | 0 to 4% less, although it saves 9 to 13% of the instructions | no |
| the agent pauses 1 ms after a short reply, to relay several at once; or does so at its TCP socket | no gain | no |
| prefault 1.2 MB of heap | 2% more | no |
| huge pages for the heap | 17% more | no |

I expected the JSON states and the stacks to matter most, and looked at the server last.

**The agent does not run the push.** A long-running process with its own connections takes 12.0 to 12.7 ms for a push, and a command that only
prints its version takes 7.6 ms. That design would so save at most 6 of 26 ms. It would have to carry signals, warnings and
errors over the socket, and an older agent would run its own protocol code for a newer command. It was not built.

Not tried: one open for both samples of a pack file, which would save 6 of a server's about 60 SFTP requests.

## Cold pushes

The floor logs in with the same code. With two pushers at 40 ms, a cold small push took 0.72 to 0.74 s against the floor's 0.58 to 0.60 s,
and a standard one 0.89 to 0.93 s against 0.79 to 0.81 s. The two commits are 80 ms of that difference; the rest was not separated. The
servers' CPU time for a standard push, 90 to 100 ms for the pair, was the same as the floor's.

So 1.1 times the floor leaves a lone push no time beyond its round trips. The cold storm was not measured again.

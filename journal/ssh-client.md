# The SSH client: configuration, host keys and rejected logins

## Who evaluates ssh_config

With `github.com/kevinburke/ssh_config`, bkv and `sftp` disagreed: a second `Match` criterion was ignored, `Host s1?`
matched `s1`, and tabs and host lists failed. bkv dialed the wrong port without an error.

Medians of 60 alternating runs of `ls-remote` against one sshd 9.2 on loopback, on a shared machine:

| option | wall, ms | CPU, ms |
|---|---|---|
| the library, with or without a user's file | 97 | 23 |
| `ssh -G` | 107 | 33 |
| no process, because no file sets a keyword that bkv uses | 96 | 21 |

**Chosen: `ssh -G`, skipped when a scan of the files' first words finds nothing to evaluate.** Debian's stock file passes
that scan. The two servers of a pair are evaluated concurrently. A cache of the result was not built: `Match exec` can depend
on anything. Connecting while `ssh` runs would contact a host that the configuration may replace.

Wrong guesses about `ssh -G`: it ignores `$HOME`, so a generated file includes the right ones when that differs from the
account's directory. It prints lists of paths without quotes, and expands `~` in `RevokedHostKeys` in 10.5 but not in 9.2.

## Known hosts

`github.com/skeema/knownhosts` 1.3.3 was read and not adopted. It derives the certificate algorithm from the authority's
key type, which is wrong when an RSA authority signs an Ed25519 host key. OpenSSH's own rule, to fall back on entries without a
port, is a few lines on top of `x/crypto`. Binary revocation lists go to `ssh-keygen -Q`.

## Rejected logins

Against sshd 10.5 with default penalties, one watcher with a withdrawn key got a commit about every 3 s for 90 s, while a healthy
clone fetched from the same address with a retry timeout of 2 s. One run each:

| option | rejected logins | healthy fetches that failed |
|---|---|---|
| a login for each sync | 21 | 15 of 25 |
| the watcher ignores commits while no server accepts it, and the process delays each rejected login (**chosen**) | 2 | 0 of 29 |

Backing off in the watcher alone was rejected: if one server of a pair rejects the key, it would delay saves to the other.

A connection that is closed before the server's version no longer counts as a response. A sync with one blocking server then
ends as partial after 11 s; before, it waited until the block ended or its retries timed out.

## A cheaper login

| change | gain | kept |
|---|---|---|
| `TCP_QUICKACK` until the session starts, as sshd 9.2 uses Nagle's algorithm until then | 40 ms in a prototype; the fastest of seven `ls-remote` at 40 ms took 670 instead of 706 ms | yes |
| P-256 before X25519, where the server lacks ML-KEM | 33 instead of 37 ms of server CPU time (prototype) | yes |
| no "none" authentication, and no query for the key | two round trips (prototype) | no: it needs a fork of `x/crypto` |

`net.Dialer` tries a second address of the same family only after a share of its deadline, which is at least 2 s. Overlapping
attempts every 300 ms reach a live second address in 0.4 s, and the same loop repeats the SYN to a full accept queue.

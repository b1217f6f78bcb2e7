# The server's cost of a login

## Problem

The benchmarks' sshd had no PAM and one host key. The setup guide left Debian's defaults, so users paid more CPU time
for each login: 57 ms against 37 ms in a prototype's measurement.

## Options

User and system time of sshd and its children, divided by the logins. Three alternating runs of 60 `bkv ls-remote`,
OpenSSH 9.2, a chroot, 600 lines of authorized keys. The machine's 32 cores were saturated, so every figure is higher than
the prototype's. systemd-logind was not running; with it, PAM does more work.

| configuration | ms for each login |
|---|---|
| Debian's defaults | 70.2, 71.8, 71.1 |
| `UsePAM no` | 52.9, 52.7, 52.3 |
| a second sshd: no PAM, one host key | 51.0, 48.0, 48.4 |
| the same; the other 599 keys are ECDSA | 49.7, 48.7, 48.0 |
| the same; the client's key is ECDSA too (30 logins) | 153.9, 156.0, 161.9 |

The guess that any ECDSA keys in the file are slow was wrong: they cost time only when the client offers that type.
`sshd -r` saved 9 ms in the prototype, and was rejected because it weakens address randomization.

## Decision

`UsePAM` and `HostKey` are not allowed in a `Match` block. In the main sshd, the first locks out accounts whose password
is locked, and the second changes the host key that some users know. The guide therefore runs a second sshd, which
admits only the `bkv` account. It needs another port, so it is optional.

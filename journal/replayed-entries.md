# Replaying the other server's pushes

## The problem

Healing moved each ref to its last head in a window of the other record, in one entry per window.

- A refilled server listed 11,401 moves where the other had 30,001. After both disks were replaced in turn, `reflog` omitted pushes silently.
- An entry that exceeded a frame was halved, and a concurrently changed ref was left out. Directed tests saw 3,000 of the 6,000 refs of one
  push, and 1 of 2.

## Options

| option | result |
|---|---|
| Give a replayed entry the original's `Time` and `Author` | Not built. Readers infer wrong clocks from the order of times, and 0.2 would trust such an entry. |
| Store the other record as a file | Not built. Each repair would have to copy the earlier copies too. |
| Append refused entries that only describe moves | Not built. It would also cover a lab that catches a server up by its own push, but must compare both records even when the refs are equal. |
| One entry per push, with its origin in `Author` | Chosen. The entries of a window share one append, and each expects the nonces of those before it. |

A copy names each slice in full, so it can exceed a frame although its push did not. The server then gets the stale flag before the
entry is split. That costs a scrub, but needs no change of format.

A loss used to make every date in it ambiguous. The `restored` entry now says whether an intact server has supplied the entries. The
source's own gaps must then be copied too, or a second repair would turn "unknown" into a wrong head.

## Measurements

`repair --quick` onto an empty directory, after `bkv-bench age --pushes 30000`. Three alternating runs on a heavily loaded machine:

| | seconds | peak MiB | `lengths`, MB | moves in the reflog |
|---|---|---|---|---|
| before | 14.6, 14.1, 14.6 | 205 | 8.5 | 11,401 |
| after | 15.0, 14.0, 14.5 | 204 | 19.1 | 30,001, the same lines as on the source |

The source's `lengths` has 9.9 MB, so a command that reads a whole record transfers about twice as much from the refilled server.

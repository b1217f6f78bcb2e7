# A new user's check of arguments, rules, conflicts, files and setup

## Method

Someone who wrote none of the code ran the reported cases through the command line, and they gave the expected values
or a message that names the cause. Then came new examples: about 100 command lines, 25 Go calls, 50 merges, 30 lazy
clones that edit one table in conflicting ways, imports beside writers, a killed export, and the documented sshd
configuration with a real `sftp` client and a key revocation list.

Not run: nginx, systemd, Windows and macOS. The quota, failed sync, read-only key, token scope and crash cases, and
ssh_config apart from `RevokedHostKeys`, were left to the project's tests.

## Wrong results that the new examples found

| example | result | now |
|---|---|---|
| Two appended records share a line that the base lacks | `union` interleaved them, and wrote that line once | Both stay whole |
| pandas resets an index, or a spreadsheet exchanges day and month in keys | The other side's edit went to another row | A conflict |
| Day and month are exchanged in a column, and the other side adds a date | Both orders in one column | A conflict |
| One side empties a cell of aligned columns | The other side's edit went to the next column | A conflict |
| Both sides add key 2 under different repetitions of the header | One row was lost | A conflict |
| Both add a row, as `3` and `3.0`, under `compare = "numeric"` | Two rows | A conflict |
| Both replace 490,000 rows, of which a few have an old row's values by chance | 574 false conflicts, after 103 to 107 s | Merged, as by c79c3ca |
| A spreadsheet pads a title line that the other side edits | A false conflict | Merged |
| `revert --mainline REV^1`, `revert main~1..main`, `restore --at main~1` after a merge | An arbitrary lab | Exit 2 |
| `import --delete` of a mount point that holds only `.DS_Store` | Not treated as empty | Refused |
| `maintain --delay -1s`; `log -n 010`, which is octal | Accepted | Exit 2 |
| Legacy bytes in `diff --json`, conflicts and `--write-resolve` | Only U+FFFD | Also `*_base64` |

The first test for renumbered rows asked for any three rows with each other's values. It refused 140 of 30,000 random
merges that c79c3ca got right. With three adjacent rows, or eight scattered ones, it refuses none.

## Speed

Three alternating runs each, on 32 shared cores at a load of 70 to 150. Seconds, and in parentheses CPU seconds.

| case | c79c3ca | before | now |
|---|---|---|---|
| Both sides replace 490,000 rows | 3.0-3.1 (4.7) | 103-107 (two runs) | 6.8-7.8 (9.6), 400 MB |
| 20,000 `take` resolutions of tables | 0.2-0.3 (0.3) | 4.2-4.6 (11.7) | 1.1-1.3 (3.9) |
| Report of 20,000 conflicting tables | 0.8-1.4 (2.8) | 4.9-8.0 (17.9) | 3.1-3.6 (13.1) |

Rename candidates are now hashed once, and a long run of rows that are unrelated at both ends is not diffed. Matching the
two sides concurrently (48ac37f) took 5.4-6.5 s against 7.5-8.1 s, but 550 MB, and was removed. A `take` still merges
each table once to see whether it discards a clean edit. A report still merges each twice and inspects it four times.

A first export of 100,000 files into one directory is not faster. In a test program, creating the files in temporary
subdirectories took 6.1 s in all, against 11.0 s beside their final names and 7.5 s without a rename. In bkv (8c8af2b),
nine runs took 8.4-17.0 s (median 11.8) against 10.3-15.8 s (12.8), so it was reverted. c79c3ca with `sync` took
6.1-12.3 s (7.8). An idle disk may decide differently.

## What remains

- In a text with no repeated line, two appended records without indentation or punctuation, such as `p2, bad` and
  `p3, bad`, share their common line. They look exactly like two additions to a list, whose hashes must not change.
- Under a named key column, a renumbering of one or two rows is merged as edits of their cells.
- Keys that a spreadsheet rounds (`1.23457E+17`) or rewrites as 12-hour times conflict with an edit or deletion, but a
  row that the other side adds keeps its spelling, and may come first.
- A table that is padded with NUL bytes conflicts, with that cause.
- A file that is appended to without a pause of 50 ms is never imported; each import exits 9.
- `put`, `reset` and `maintain` leave the value on disk.
- Outside `revert`, `cherry-pick` and `restore`, `~` and `^` still follow a merge's parents in hash order.

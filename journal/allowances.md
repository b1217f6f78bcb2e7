# The allowances of the checkers, reviewed for 0.4

Each allowance was counted where the check would have failed without it, on the product code of 86d6ed6: in 6,239 schedules (5,039 of the usual
kind), and in 8 histories with `--disk-loss` (6 clients, 16,081 operations). A count of 0 removes nothing by itself, as some cases occur once
in 100,000 schedules. Limits are those of [guarantees.md](../docs/guarantees.md#limits).

## Simulation: removed or narrowed

| allowance | schedules | now | why |
|---|---|---|---|
| Either commit for a lost tag, after any restore | 1 | Only after a loss on every server, or with release 0.1. A clone's unsaved tag only if its fetch exits 3. | LIM7 is fixed. If every server has lost the tag, no reply shows it. |
| Tags stay lost after a loss on every server | 1 | Only if the push overlapped the loss, or its clone has lost power or a file. | Clones push saved tags back. See below for the rest. |
| Any push after bit rot | 3 saved | One that starts after it needs its uploads intact, and its head too unless `lengths` is corrupt. | KB13 is fixed. A byte can still change after its last read (2 schedules), and a push does not read the entries before a checkpoint (1). |
| Half a push in a prefix of the record, and a false `saved` status, after bit rot | 0, 0 | Only after bit rot in `lengths`. | Only then does the auditor's replay differ from what clients read. |
| Half of a push that began after a loss | 0 | Removed. A later loss or late truncate still counts. | The second commit adds only objects that the push has sent or read back. |
| Any error class if a restore overlaps the probe | 0 | Only a rejected storage or a missing file. | The server has then lost an acknowledged write, as unsafe storage does. |
| A tag on the second server first, in any run with release 0.1 | 17 | Only in an entry of that release, or its repetition. | All 17 were its own entries. |
| Any loss if another entry separates a failed append from its repetition | at most 17 of 200 | A new clone must read and verify every saved push before any repair. | TP10 is fixed. A writer that never repeats is KB14. |

**One check was wrong.** With a lost reply in every schedule of a failed fsync over SFTP, 4 of 200 failed with "marks an intact server". In the one that was traced, the
append had two entries, so its repetition needed entry copies, which the auditor does not read. That case now has the check of the last row, and all 200 pass.

## Simulation: kept

| allowance | schedules | matches |
|---|---|---|
| Old heads in reads after a loss on every server | 192 for branches, 15 for tags | Every server loses a commit; a restored server looks current. |
| A push that overlaps such a loss binds no read | at most 134 | A restore removes a running push. |
| An upgrade stays lost | 21 | The same as for old heads. No data is affected. |
| `repair` in each clone of a single server; its repetition after a failure; `--accept-loss` | 268; 39; 0 | Every server loses a commit. The saved heads are still required afterwards. |
| A clone with the only, corrupt copy is discarded | 33 | No copy exists. The commit must be unsaved. |
| Half a push after a loss without an intact copy | 0 | A clone puts back only the heads that it has. |
| The entry on an earlier disk; the uploads on later ones | at most 394; 1 | A restore removes a running push. |
| A push over another push's lost slice | 2 | The choice that a push reads back only what it changes. |
| Old heads in a read of only a restored server | 4 | A restored server looks current. |
| A late truncate is a new loss | 0 | KB15. |
| A saved commit on another ref during a split; a head that only a lazy clone has fetched | 0; 0 | The choice that a push uses one server while the other is down ([LIM12](bugs/bug-LIM12-replaced-head.md)). |
| Release 0.1 refuses a fenced server | 7 | That release cannot be changed. |

**One remainder is not forced by the servers.** In seed 1938 a clone saved a tag and lost power, and the only server was then restored. The
record of that save is written without an fsync, so the clone kept its tag but did not push it back. That is now fixed: see [PR6](bugs/bug-PR6-power-loss-forgets-a-saved-tag.md).

## History checker

| allowance | uses | result |
|---|---|---|
| No `atomic` check during a disk loss | 0 in 313 checks | Narrowed to an unsaved push, or a `recovered/` branch in place of a diverged one. |
| Only one half of a push is checked (LIM9) | | Both are, if only that clone can have sent the head, and no loss or earlier release is involved. |
| Exit 8 during a loss on any server | 358 | Narrowed to the servers that the command may use, which covers all 358. That refusal is the promised behaviour. |
| Exit 2 on an emptied disk | 22 | Kept: to a new client its replies equal those of a wrong URL. |
| A stale read of only a restored server | 2 | Kept: a restored server looks current. |
| One copy of a push in progress at a loss | 0 | Kept: a restore removes a running push. |
| A saved commit only on `recovered/`; `recovered/` after a split or for a tag; a head replaced after bit rot | 0; not counted; 0 | Kept: LIM10 and LIM12. |

All 8 records pass the stricter checker. `TestRenumberingAmongFewValuesNeverMovesAnEdit` already makes the extra edits, and excuses
a moved edit only if no shorter script shows it, which is KB6. The other entries are faults that no checker injects, and excuse no result.

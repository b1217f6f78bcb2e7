# One predicate for durable entries

**Problem.** An accepted entry is readable before its fsync. Eight expressions decided in different ways whether one was durable, and `remote status`, `gc` and `remote gc` asked none of them
(bugs N7, N8, N50 and N51).

**Rule.** `Member.IsDurable` decides. `Session.SyncEntries` makes the other entries durable for whoever frees data or reports health. `Member.ExplainCorruption` restarts an operation
that misses bytes while the collection count has risen, since it may have followed an entry that has vanished.

| option | outcome |
|---|---|
| A barrier in every fetch | A clone of one branch from a healed server took 53 requests instead of 45, barriers use up the windows of a busy branch, and a read-only key cannot send one. Rejected. |
| A barrier in `gc` and `remote status` alone | Built first. Those commands store no position, so monitoring would append one barrier in each run to each entry that a catch-up has copied, and a tag never gets another entry. |
| A barrier, and then a receipt without a time | Chosen. A receipt already says that the entry was acknowledged, and release 0.5 reads it so. Each entry is synced once for all clients. It needs the presence check, which a receipt also implies. |
| Trust the kind of move `upgrade` | A catch-up copies such moves in unsynced entries. An entry of an earlier epoch, which includes the upgrade's own, replaces that case. It also spares a healed server all barriers. |

Maintenance appended the receipt of a killed push without an earlier fsync, so that receipt could be read while the entry was provisional. `NarrowTime` now sends a barrier first.

A lazy clone reported a vanished head as a corruption if every server had shown it. It now does so only if the head was known to be durable, and warns otherwise. [unsaved-commits.md](unsaved-commits.md#a-provisional-head-whose-upload-is-collected) had rejected that,
because a reader can see a saved push before its confirmation. The witness of that push reports its loss.

**Cost.** None for a push, or for a confirmed entry. For a provisional one, `gc` or `remote status` takes five round trips and two fsyncs, once. A step that ends with a corruption reads `state` again.

**Left.** `pull` and a lazy read of such a head still exit 8 once. A lazy clone that has merged the head without its values cannot get them after the collection (seed 9000103000352).
Its fetch therefore [tries a barrier](bugs/0.5/N50-lazy-commit-on-a-collected-head.md).

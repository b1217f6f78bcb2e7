# A recorded history with watchers failed

**Found by** `bkv-bench history --sftp --agents --duration 120s --corpus DIRECTORY --disk-loss --self-heal --with partitions,services` on 6b6fe592, beside a CI run and 20 simulations.

**How it showed.** Three things, in 7,485 operations:

- One watcher's exported directory had 161 entries, where the commit has 160, while its job was healthy. A table counts as one entry for each row. The other watcher's export of that commit was right.
- The other watcher stayed unhealthy, as its clone exceeded a `max-size` of 1 MB with nothing left to free. That ended the run before its audit.
- A listing of one server showed a `recovered/` branch that `main` contained.

## The extra entry

The run had deleted its directories, but its record has the digest of the content. The expected content plus one earlier write, for each of the 1,241 writes of a key that the commit lacks, never gives that digest.
So the entry was no key that an export had failed to delete. Two things leave a file of another name, and the record cannot tell them apart, as that name is random.

| cause | evidence | fix | test |
|---|---|---|---|
| An export is killed between the creation of its lock file and the write of its one byte. Later exports skipped an empty lock file for ever, since its export may be about to lock it. | 3 of 700 rounds, each of one to three exports that were killed at random times, and then a complete one. An independent test (YL4) found it too. | The cleaner deletes an empty one while it holds the lock. An export that finds its file locked or deleted takes another name. No round of about 1,000 had one afterwards. | `TestLockFileOfAnExportThatWasKilledAtItsStartIsDeleted`, `TestConcurrentExportsKeepTheirLockFiles` |
| The audit walked the directory while the watcher ran. A job repeats its export one interval after a new commit, and has a lock file there meanwhile. | By reading. The failed audit ended 1.08 s after its start, with an interval of 1 s. | The audit waits for a successful run of the new watcher, ends it with SIGINT, and then walks. It still counts every file, so a leftover fails it. | `bkv-bench history --with services` |

Rejected: ignoring `.bkv-export-*` in the audit, which would have hidden the first cause. Deleting an empty lock file by its age, which needs a clock.
The first cleaner opened the file with `O_CREAT`, so a third export could create a deleted one again, and its owner then ran without a lock file. The concurrent test showed that under the race detector.

The same rounds showed [a file that stopped following its key](YL10-interrupted-exports-forget-a-version.md), and [empty directories](empty-directory-blocks-an-exported-key.md).

## The clone above `max-size`

The same options and seed showed it again. It is [a bug of `gc`](gc-keeps-values-below-a-deferred-history.md).

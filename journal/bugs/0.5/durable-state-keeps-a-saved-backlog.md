# The durable copy of a push's state keeps a saved backlog (open)

**Found by** `bkv-bench history --sftp --agents --duration 120s --corpus DIRECTORY --disk-loss --self-heal --with partitions,services`, seed 1324955646.

**How it shows.** A watcher with a `max-size` of 1 MB had saved everything, and stayed unhealthy, which ended the run before its audit. Its clone had 184 KB of packs, and 1.1 MB in `push-ID-synced`.

**Cause.** That [copy](../../durable-write-in-place.md) is written before a push's entry, when it still lists the unsaved uploads. The result of the push updates only the other file, and `gc` frees neither.
The copy thus has the whole backlog of an outage until a later push. That matters only if it is comparable to `max-size`.

**Not attempted.** It was found by the final check. The fix to try is one more durable write after a push that has saved a backlog.

**Test.** `TestKnownIssueDurableStateOfAPushKeepsASavedBacklog`.

# N7: `remote status` says `ok` before an entry is durable

**Found by** seed 8000040200058, and on the real programs by the independent check of 9dcd9345.

**How it showed.** The push that restored a lost head was killed before its fsync. The status was `ok`, and a power loss removed the head again.

**Cause.** A readable entry was taken for a durable one. [provisional-entries.md](../../provisional-entries.md) has the options and the cost.

**Fix.** `ListLostHeads` first syncs each provisional entry of the refs that it compares.

**Tests.** `TestStatusIsHealthyOnlyIfARestoredHeadIsDurable`, `TestRepeatedStatusSyncsAProvisionalEntryOnce`.

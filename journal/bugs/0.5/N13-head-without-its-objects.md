# N13: a server accepts a head without its objects (open)

**Found by** the independent check of 9dcd9345.

**How it showed.** A disk snapshot was restored in place while an entry was in transit. A clone of that server exited 8.

**Cause.** The base of an entry is the previous append of its clone, or a barrier beside the upload, so a snapshot can have the base and lack the slice.

**Fix.** None is kept. A barrier after the upload was built and measured. It voids the entry, but that entry then proves that its base was lost, so the same clone still exits 8, and the server still needs the same repair.
It also misses a backup that has copied the packs before the records ([unconfirmed-heads.md](../../unconfirmed-heads.md)).

**Cost.** With that barrier, an ordinary push took 5 round trips instead of 3, 4 fsyncs on each server instead of 3, and 71 requests on each OpenSSH server. Sending it to both servers at once would save one of those round trips.

**Tests.** `TestKnownIssueServerAcceptsAHeadWhoseSliceARestoreHasRemoved` is expected to fail.

## Second reading of the argument

**It stays open.** For the snapshot of the trigger, the barrier did prevent the acceptance, so the objection is its cost. The exit code 8 that remained reports a real rollback, which is another matter than a head without its objects.
Only a backup that copies the packs before the records defeats every writer, and that is not the listed trigger.
The fix to try is the barrier behind the slice in one batch, as the entry's base. OpenSSH runs a batch in order, so it should cost one fsync and no round trip. It was never built.

## The barrier in the slice's batch: built, and not kept

A prototype sent the barrier, and the reads of the record and of `state`, behind the slice in its batch, and never reused a base. The entry of the expected failure was then void.

| small push, on each OpenSSH server | today | prototype |
|---|---|---|
| fsyncs | 3 | 7, of which 3 are of directories, which a finished version could omit |
| requests | 42 | 64, with those three |
| a new reader after the restore | reports a loss | reports a loss: the record "lacks the acknowledged bytes" of that base |

So every push would pay, and each user would see what they see today: the server leaves service, and a single one exits 8 until `repair`. Ignoring that void entry would hide a real rollback.

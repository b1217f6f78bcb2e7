# What a return to service hashes, and other faults of the membership

## The hash before a return

**Problem.** Release 0.4 hashed every file before a return, which took 2.9 days at 1.5 TB. Format 3 only compared sizes and the last 20 bytes of each file. A backup that is
copied during pushes can have the right sizes and wrong bytes. A test that zeroes parts of the restored files, and destroys the other server at the return, lost saved pushes.
The goal is a return within a minute plus 3 times the lost bytes, of which the comparison of the listings takes 21 to 27 s.

| what to hash | result |
|---|---|
| everything | Days. It remains for a failed fsync, a seeded directory, and a member without an intact peer. |
| the files with recent times | A restore can reset the times, and all 3,000 open packs are recent, with up to 16 MiB each. |
| the pushes of the last day | No bound: one import can have 1 TB. It also needs a right clock. |
| for 30 s | The promise would depend on the link of whichever clone does the work. |
| **the newest uploads, up to a number of bytes** | Chosen. It is the whole store while that is small. |

The limit is 128 MiB, which is 11 s at 100 Mbit/s by calculation, plus the bytes that the member has missed. Each push adds 8 KiB to its size, for its requests. A damaged slice
restarts the count, since it shows that the pass is still inside the time of the backup. The rest of a short pack is hashed too, and so is each side file that the catch-up finds.
An empty server skips all that, as it only has verified copies.

One run of `bkv-bench heal --megabytes 600`, at a load of about 47, returned the server 30 s after a short pack, and 44 s after a backup that lacked 88 MB. The goals are 60 and 81 s.
Earlier runs without the hash, on 2 GB, took 21 and 20 s. The listings of 1.5 TB take about 34 s, so the short pack is near its goal there. That size was not measured.

After a rollback in place, the last slice of every ref is still written again. Omitting the confirmed ones would end that cost, but a late truncate could then cut one after the
return, which `TestLastUploadOfARolledBackServerIsWrittenAgainAndItsRecordsAreFenced` rules out.

**Still weaker than 0.4:** in a larger store, wrong bytes in an older upload are found by the scrub, which begins at the return.

## A head whose upload both servers have lost

The check of a stale member trusted each move that the other member has too. Both can have an entry without its upload, if both were rolled back while that push ran.
The rewrite of the last slices met the lost slice, and discarded that result. It now makes the member hash everything, which keeps it out of service until a clone restores the head.
The seed of the first sighting was not kept, so a directed test stands for it.

## A single server that is restored in place

Both releases exit 8 for the author of the lost push. They differed for a clone that had only fetched it: 0.4 did not notice the restore, and pushed the head back.
Ignoring the lost confirmation would do the same, but would record no loss, so a date in the lost time would get an older head. A full clone now runs a quick repair
within that command instead. That hashes the server, which has no peer. A lazy clone exits 8, as it may lack the objects.

## Lookups of a member

Three panics had one kind of cause: a second lookup of a member, after a concurrent failure or a new snapshot. The members and their order are now fixed for an attempt, because the
one call that could adopt another client's admission returns `ErrChanged`. Usability cannot be frozen, since a step must stop using a failed peer, so `GetPrimary` always has a result.
A test fails or replaces a server at the requests of eight operations. It passed at every fifth request. It cannot force the last panic, which needs no request between two goroutines; a unit test does.

## Smaller faults

- An admission did not write to a survivor whose older snapshot was the evidence of its restore, and then failed for that. It now gives the survivor a stale reason.
- **A setting returned a member to service that had lost `state`,** without any check. So did any other update of the snapshot. An absent snapshot is now evidence, like an older one.
  A wrong first attempt at the next item revealed this.
- A record that ended in a bad sector swallowed each barrier, so a repair reported a race with other writers. The barrier is now repeated behind 4 KiB of padding.
- The repair count now ends an unrecorded failed fsync on a pair too. The final update of the count must not restart the repair: that cleared a failure which had followed the remount.

## KB15

The first verdict was that no fix is acceptable. A later check built the second option in a cheaper form: see [the bug's file](bugs/bug-KB15-truncate-after-restore.md). These were considered at first:

| option | why not |
|---|---|
| Only a pack's owner truncates | That is safe across any restore, as the owner never counts the append. But no other writer would then roll back an abandoned push, and `remote gc` keeps the same fault by its late deletes. |
| A push that was slow also writes a side file | It rests on a clock, which a suspended machine stops, and sends each slice of a slow link twice. |
| Each push writes a side file | It doubles the bytes and fsyncs of every push. |
| The seal is a directory, and the truncate's path passes through it | The restore then makes the truncate fail. But that is a conditional request, which needs a server that resolves `..` on disk. |

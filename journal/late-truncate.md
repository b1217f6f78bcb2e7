# Short packs, and a truncate that outlives a restore

## The problem

A backup that is not a snapshot can have `lengths` from after a push and the pack from before it. Only
`remote status` compared sizes, for the current epoch, and it set no flag. Pushes on top of the missing bytes
exited 0. A delayed truncate had the same effect: a restore removed its seal, the pack's owner appended again,
and the truncate then cut a saved push.

## Short packs

Listing all packs in every push costs a listing of thousands of files. So a push asks for the sizes of its own
packs and of those that it links to, during its read-back; for heads that it does not move, during its first
round trip. At 100 ms a push takes 0.76 s before and after, and one with nothing to send 0.22 and 0.23 s. A
short pack deeper in the history waits for a sweep: every uncontended push up to 64 packs, then one step in 16.

Comparing only durable lengths would miss the last pushes, as `remote status` cannot append a barrier. It reads
the record again after the sizes instead. A truncate follows a durable seal, so a length that both reads give
was never legitimately cut.

A repaired pack stays short. Padding it would hide a second loss and race with late appends. Exempting earlier
epochs, as before, exempts nearly all data once every repair starts an epoch. A new entry kind makes c79c3ca flag
both servers. A marker directory has none of these faults.

The first version shared one listing through `sync.OnceValues`. That holds a mutex across a request, which
stops the simulation's clock; the run hung for ten minutes.

## Rollback

- A client stores a flag before it appends, and abandons its packs if it finds the flag set. The write is not
  synced: two fsyncs for each server in every push would only cover a client power loss, a rollback, a restore
  and a delayed truncate together, and a copied clone would still have the same gap.
- A slice that took longer than the lock timeout retires its pack after the push. Starting a new pack at once
  would give one pack for each part on a slow link. Discarding proved slices after a pause was rejected too: a
  slow link would send them again and again.
- The note on the other server is a seal without packs, which c79c3ca reads. While that server is unavailable the
  truncate waits, since uncommitted bytes harm nobody. On a full disk they stop every push, so it goes ahead, and
  the size check is the remaining guard.

What remains: a push that is itself paused across the restore can commit into a pack whose truncate is still in
transit. The size check reports that, and a pair copies the bytes back. A single server needs a clone.

## File times that never advance

A time in the lock's name would let a wrong clock roll back live pushes without end. An observation kept in the
clone is not stored by the read-only sessions that do maintenance. So the step observes twice, a lock timeout
apart. It does so only if the server's time differs from the client's by more than the timeout, and stops after
2 s if the server's time moves.

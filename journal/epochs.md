# Entries without effect, and reused epochs

## The problem

Seed 120158286 at e83d2fc started epoch 3 twice on one server. A fence on the other server had voided the entry that recorded the
first, and its author had only checked that the entry was durable.

| entry | before | now repeated until |
|---|---|---|
| peer epoch, peer stale flag, peer position | unchecked, except before a truncate | the durable summary includes it |
| seal | left to the next writer | every pack is sealed |
| stale flag | not read back | a flag is in effect, or a repair has started a later epoch |
| restored | checked after a repair, not after a fence | the mark is cleared or replaced |
| barrier, epoch, commit | checked | as before |

One loop, `repeatUntilApplied`, serves all of them. That was not enough: another schedule reused a number because the other server
was full, and never took the entry. Only a fence reserved its number first, and it ignored a full disk. Now every epoch is reserved,
with the reserve file if necessary, and does not start otherwise. The cost is that a full server without a reserve blocks the repair
of the other one until space is freed.

Seed 200054373 at 43f89be still reused a number. A fence's author was killed before it wrote the entry, the reservation file was
corrupted, and the fenced disk was emptied later. Now any step records an epoch that the other record lacks. A directory name
instead of the file was considered, but a mkdir is not durable. A reuse still needs both servers to lose data before the next step.

## Corrupt bytes in a healed pack

A push could take a healed server out of service again, in 4 of about 700,000 schedules. There were three causes, each now with a
directed test, and the simulation no longer exempts it.

| cause | fix | rejected |
|---|---|---|
| A replaced slice stayed in a pack to which its clone still appended. | The scrub appends a fence, as it did for an unreadable slice. | a seal of only that pack: a second mechanism for a rare event |
| A marker had bit rot. No scrub can check a marker. | If the marker of an earlier append differs, the CRC-32 of its content decides. | reading only the append's last bytes: two commits often end with the same message |
| Only a lock showed a restore, and it was examined only once it had expired. | The checks of all packs compare each rollback copy. | doing so in a push, whose view is often older than another push's lock |

## An entry with the highest epoch

It left no epoch for a repair, which failed after 30 s. Three options were considered, and the last was built.

| option | why not, or what it gives |
|---|---|
| a fixed maximum | fails in the same way at that maximum |
| void an entry that skips too many epochs | also voids the commits that state the other server's position |
| reduce each stated epoch to 2^19 above the highest so far | an ordinary repair follows; exhausting the numbers takes 2^40 entries |

Releases 0.1 and 0.2 replay such an entry without the limit, and cannot use that server afterwards. The epoch in a forged
checkpoint root is not limited.

# Lost entries, vanished packs, and the healing that stays weaker than release 0.4

Five behaviours of healing were weaker than in release 0.4. Three had one cause: format 2 had one record with every push and a checkpoint with every pack's length, and format 3 stored neither fact twice.

## An earlier entry that one server has lost

The commits stay, since a later push links to them. But the move's time and author had one copy left, and a second failure made its dates ambiguous. The sequences of a record ascend,
and every search relies on that, so the move cannot be appended again.

| option | result |
|---|---|
| Append the lost move and all later ones under new sequences | The cost follows the history since the damage, and the head goes backwards unless one entry holds them all. |
| A new field or kind of entry | It changes the bytes of every reader's format for a refusal, and a search by date would have to scan for it. |
| Merge a side file into every scan of a record | A restored move would then count as evidence of a closure, and each walk would pay for each skipped sequence. |
| **A *gap file* under `buckets/`, named by the move that follows the gap** | Chosen. Only the reflog, dates and a catch-up read it, and only where a sequence is skipped. |

The hash pass reads every move anyway, so finding a gap costs nothing, and filling one costs a read of the other record and one replace. The name includes the following move's head and order, so a
file from before a restore matches no later move. A catch-up copies the moves into ordinary entries, so the next replaced server has a whole record.

I expected gaps only after damage. The simulation had one in 10 of 400 schedules, in which the reflog then claimed a head for a server that never had it: a catch-up can copy only the last move. The reflog
now omits the URL of a server that has a move only in a gap file. A gap is filled only if the other server has the moves at both of its ends, and did not go backwards in between. Otherwise a date that two diverged servers
refuse would get an answer.

## A pack that every server has lost, and the status of a long history

The listings of two servers agree about such a pack, and a single server has no other. The status compared only the last 8,192 moves with the listing.

| option | result |
|---|---|
| Compare with the previous listing | It misses a pack that is newer, and cannot tell a loss from `remote gc` or a rollback. |
| Read the catalog of the object index | It has an address for each push, and names slices that a restore has rightly removed. |
| Start a hash pass, or a pass over the headers, at a suspicion | The cost follows the store or the history. |
| **An *inventory*: the last slice of each pack that a move reaches** | Chosen. About 40 bytes for each pack, where its listing takes 260 on each server. |

Each pass of the listings first adds the moves since the last one, at one header each. The inventory is evidence in the sense of the format, so it expires with the epoch and the collection count. It also expires with
a new line for a slice in `absent`, and with a full repair, so that no false report can outlast the command that it advises. A rebuild reads 2 KiB for each push, beside the hash pass that each of those events starts or is.
The update keeps its position among the refs, as a busy remote could otherwise keep it from ever reaching the listings.

What remains is a range file that vanishes from the middle of a pack on every server. Release 0.4 had no such files, and the hash pass finds it like bit rot.

## Simultaneous salvages

The known issue had no test. Two lazy clones each had one lost value, and their repairs paused before one of their first seven writes, in four orders. Five of 196 interleavings failed, and in those **a repair exited 0 although the first
server lacked an object.** One repair wrote an incomplete move to the first server, found the other's substitute on its way to the second, and completed that. It then listed the slices as replaced on both. Its two moves had the same head
and sequence, so the catch-up copied neither. A complete salvage now takes a higher sequence than the other member's. An incomplete one must not: the blocked copy would take its server out of service.

## A wrong answer of `verify --quick`

Above 256 directories it trusted equal digests, which date from the last pass. So it counted no object of a later partial push into an existing directory, as `bkv-bench pull` showed on an aged pair.
It now also lists the directories of the missed moves. The feeds since the last catch-up name their refs, so the cost follows the difference.

## Not changed

| case | why |
|---|---|
| Abandoned uploads stay until `remote gc` | A deletion needs a walk of all moves, since no derived file may decide one: the inventory can lack a move. So its cost follows the history. A collection at the end of each hash pass would hide that cost, but on a server with append-only files it would raise the collection count, fence every record and fail, each time. An upload between saved slices cannot be freed at all under invariant I2. |
| A return hashes only the newest 128 MiB | Target R2 allows a minute, which is 750 MB at 100 Mbit/s. Hashing 20 GB takes 27 minutes, and 1.5 TB 33 hours, in which every push has one copy. No server can hash, so both cannot hold. The short return is the safer one: the other server is intact, and a second copy of each new push matters more than an early check of old files. See [return-to-service.md](return-to-service.md). |
| Bit rot in an unsaved upload of a large remote | The inventory shows where such uploads may be, so a step could copy one from the other server. But with both copies corrupt it needs the same walk, and an upload of 5 GB fits no step. No saved data is affected, and `maintain` ends the report. |
| UG21 | Deleting the lost range needs changes to the diff, the push and every merge ([the bug's file](bugs/bug-UG21-keys-of-a-lost-tree-node.md)). |
| A lab whose evicted values are newer than the offsite copy | Its commits have values without any copy. Pushing them needs an accepted loss, which concerns every clone and is the operator's decision. Dropping them silently would hide that loss. |

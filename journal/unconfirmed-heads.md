# Heads that no confirmation covers

## An entry without its slice

A push takes its base before, or beside, its upload. A restore in place can therefore bring back the base without the slice, and an entry in transit is then accepted.
The author notices by the trailers that it reads after the entry. If it was killed first, `ls-remote`, a lazy fetch, the reflog and a date all showed a head without its objects, against promise 2.
[The review](fault-test-review.md#an-entry-without-its-slice) has the first runs.

| option | outcome |
|---|---|
| A barrier after the upload, in its own round trip | Not built. It is a fourth round trip and a fourth fsync for every push |
| That barrier behind the slice, in one batch | Not built. It is still a fourth fsync, as a clone's last append is otherwise its base. It also misses a backup that has copied the packs before the records, and a slice that the upload links to |
| The entry names an unsynced anchor behind the slice | Not built. It changes the bytes of an entry, and misses the same cases |
| Readers repeat the author's check until the record shows that it has passed (chosen) | No request more for a push, or for a reader of a confirmed head |

No writer can prevent the entry. Acceptance depends only on the record's bytes, and a restore can combine any earlier record with any earlier pack. So the server still accepts it, and the first reader that meets it reports the loss.
A pair then answers from the other server, and heals. A single server exits 8 until a `repair`, as after any lost pack.

- **What is checked.** The trailers of the head's slice, of its parts, and of what those link to. Older slices were checked by whoever fetched the linked head, so a chain of killed pushes hides nothing.
- **What counts as passed.** A confirmation, an earlier epoch, and on a pair the receipt of a push, which its author sends after the check. Maintenance now checks before its receipt too. Without the receipts, every fetch during an outage would check each new head.
  A single server's receipt precedes the check, and so does not count.
- **The cost** is three round trips for a head that is unconfirmed and new to the clone. The first reads the record again: a running push has usually ended by then, and a merge of offers can have 300 links.
  The entries of `remote copy` are never confirmed, so a listing of a copy checks each ref. That was not timed.
- **Wrong guess:** that the author's own fetch should check too. It took a single server out of service, although that clone's next push sends the lost part again. A fetch now exempts the heads that its clone has sent.

## A vanished admission

A clone read the snapshot of a killed `repair --admit` before its fsync, and a power loss removed it. The clone's copy counted while the other member had no snapshot, so the intact server looked restored, and the next step flagged it.
The bytes do differ from a restore. An admission appends a barrier to both `state` files before either entry, so the admitted server has that file, without the snapshot, and no push has been saved there. Such a member now counts as having answered.
One without the file still does not, so a restored server beside a wiped one is noticed as before.

## A tag beside a stale second server

A stale member counted as compared without a read of its record. So a first server that was restored to before a saved tag accepted that name at another commit, if the second had just lost its `state`.
`TestRestoredServerAcceptsNoTagBesideAnUnreadableServer` failed in 3 of 60 runs, and in none of 300 once the push read that record. An unsaved tag there blocks its name only until the return to service.
That first fix took a failed read for a free name. Now only an absent or corrupt record frees it.

## A race for the store directory

A reply can be lost, so an exclusive mkdir decides nothing. Each client creates a directory with a random name, lists the root, and deletes its own if it finds two. Both may do so, and both then failed:
one of several simultaneous admissions did in `TestConcurrentRepairsBesidePushes`. They now list again after a random delay that doubles from 100 ms, in up to six attempts, and take the one directory that is left or create another.
`TestAdmissionSucceedsAfterARaceForTheStoreDirectory` forces both outcomes.

## The date of a killed push

It stays refused up to the branch's next push or the next maintenance. In format 2 every entry was in one file, so any later push bounded it. Here an entry that landed before a push to another branch, and one that landed after it, leave the same bytes,
and [a file time does not separate them](format-3-dates.md#independent-check).

| option | outcome |
|---|---|
| A later note in the same feed bounds the killed push's note | Not built. One push in 16 shares the feed, and a step is due every 16 pushes anyway. A kill between the entry and the note leaves none, nor does one before the receipt on a single server |
| Each entry's batch also appends to the witness file | Not built. It changes the format, adds 3 requests to the 63 of every push, and misses the same kills |

## A repaired loss after a clone's power loss

Seed 9700032000041 failed in the runs for these changes, with another cause. A clone had stored the new epoch of a repaired server without an fsync, and lost power. Its next listing took that epoch for a new loss, so `gc` refused until a fetch.
The clone's state is now durable whenever the snapshot has another count of losses.

# Model checks of feeds, restores, tags, membership, offers and the upgrade

## The problem

The window rule had a model. Everything around it in format 3 was only reasoned: the change feeds, the detection of a restore, tags,
membership, offers and the upgrade. `internal/model/refs` searches each in small scopes, and treats the window rule as a
compare-and-swap whose entries are provisional until their fsync.

```sh
go test -v ./internal/model/refs                                # the quick scopes and 67 mutations, with their counterexamples
go test -v ./internal/model/refs -large -parallel 1 -timeout 0  # up to 10 GB
```

`-large` adds one mutation, and a control for each of the 68: the same scope without the mutation must be safe. The controls matter.
Four mutations of the membership model were at first "caught" by a mistake in the property, which their controls showed.
Every mutation is caught, so no rule turned out to be redundant.

## Scopes without a violation

The searches are exhaustive, over 64-bit fingerprints. Any client may pause forever. L marks a scope that needs `-large`.

| model | scope | million states |
|---|---|---|
| feed | 1 writer, 1 retry; timeout, failed fsync, power loss, killed reader | 1.4 |
| | 2 refs, 1 retry; timeout | 1.3 |
| | 2 refs; corruption | 0.08 |
| L | 2 refs, 2 retries; power loss | 12 |
| L | 2 writers of 1 ref, 2 retries; power loss | 27 |
| L | 2 refs, no retry; power loss with a timeout, or with a failed fsync | 0.7; 1.0 |
| restore | 3 pushes, newest witness; restore, outage | 0.3 |
| L | 3 pushes, 2 witnesses; 2 restores, power loss, outage | 3.1 |
| tag | 2 creators, healer, reader; 2 failed fsyncs, 2 power losses | 0.3 |
| | the same; a restore, or a corruption | 0.03 each |
| membership | 3 directories; repair, admission, restore, unannounced restore | 0.3 |
| | 4 directories with a rehearsal; repair, admission, restore | 0.3 |
| L | 2 repairs, admission, both restores | 8.1 |
| L | repair, 2 admissions, both restores | 54 |
| offers | 1 follower, 2 leaders; late offer, power loss, deleted file, outage | 0.9 |
| L | 2 followers, 1 leader; the same faults | 7.7 |
| L | 2 followers, 2 leaders; power loss | 19 |
| upgrade | 1 old writer, 2 upgraders; power loss, outage | 0.3 |
| L | 2 old writers, 2 upgraders; power loss, 2 outages | 40 |

Two scopes ran out of memory, and are not in the tests: a restore among 4 pushes (10 GB), and 2 feed writers with 2 retries and a failed fsync (7 GB).

## Change feeds

**Safety needs no fourth round trip.** The note may follow its entry in one ordered batch, although the server carries on after a failed request.
Exit 0 needs both from the same attempt, and each retry repeats both. A transport without order must wait for the entry's reply.

The reader's rules were the hard part. Each of these misses a saved push.

| rule that was tried | counterexample |
|---|---|
| the cursor is an offset with the bytes before it | It ends in half of an unsynced note. After a power loss a saved note writes the same half there, and its rest looks like an incomplete tail. |
| the same, with an anchor from the last valid note on | The same trace. This was my own first fix, and the search refuted it. |
| list only for invalid bytes before a valid note | Two notes interleave, and no valid one follows. It needs no fault. |
| list only for new invalid bytes | A valid note arrives between the halves of another, and each half looks like an incomplete tail. |
| a retry sends the same note | After a power loss it lands at the same offset, and the anchor matches over other contents. |
| a listing skips a record of unchanged size | A saved entry replaces a provisional one of the same padded size. |

So a cursor is the end of the last valid note, its nonce, and a digest of the bytes after it. If that digest changes, the reader parses all of those bytes again.

## Noticing a restore

The model's *receipt* is the specification's *witness*.

| option | result |
|---|---|
| a pusher checks only its own positions | A new or idle clone exits 0 on the old disk. |
| each note quotes the other server | While a server is down for its restore, partial pushes fill the tail with notes that quote nothing. |
| the same, and a partial push repeats the newest quote | The note precedes the check. A pusher that dies between them buries the evidence under a valid quote. Checking K quotes tolerates K - 1 such pushers. |
| **a witness file, written after the check, without an fsync** | No violation. It adds requests, but no round trip that the push waits for. |

**What is noticed.** Once a push's witness is on the other server, every later push and fetch that reaches both servers notices the loss of that push, provided that
no other push was running when the witness arrived. With overlap, they notice a loss that includes the push of the newest witness. A power loss of the other server
can remove witnesses, and the older ones then apply. Power losses, outages and repairs raise no false alarm.

That needs these rules: the check follows the pusher's own entry on that server; both servers get the witness; a witness follows both fsyncs, and counts only in
its epoch; and a flag is a compare-and-swap on the snapshot under which the loss was found.

## Tags

On a pair, a tag is final only when both servers show it. An own entry on the first permits the copy, but is not final: that server can be restored, and
then accept another value. If the two differ, the second wins. The limit is a double fault: a restore of the first and a power loss of the second can remove a tag that a reader has seen on both.

## Membership

The properties are that a pair in service has equal saved commits, a retired server never serves (UI1, PR5), an intact member never leaves service (UO7, YQ6), and a
repair or admission that starts and meets no fault ends in service.

| without this rule | counterexample |
|---|---|
| a member with an older snapshot is stale | A client copies the newer snapshot onto a restored server, and so erases the evidence. |
| generations, which only admissions raise | Repairs raise a retired server's version above the admission's, and the next one undoes it. |
| a repair never overwrites a later generation | A rollback during a second admission revives the retired server. Only a scope of 8 million states shows this. |
| a snapshot counts only where it names the identity | An interrupted admission gives a rehearsal's `state` an identity, and that retires the intact server. |
| an update goes to the intact member first | An interrupted flag leaves the intact member with the older snapshot. |
| the clear's base is a barrier after the copy | A disk snapshot from during the repair is restored, and the clear still succeeds. |
| the identities are checked after the copy | The survivor is restored during an admission, and the new member copies the old data. |
| a fresh identity; no stale survivor; the union on ties | The pair serves without a saved commit. |

Two cases are exempt, since the state files cannot show them. An unannounced restore that leaves the snapshots equal is left to the witnesses.
One that undoes an admission revives the retired server, unless the admission has deleted that server's identity.

## Offers

| cancellation | result |
|---|---|
| cancel, fence both records, read the heads | Safe without a power loss. With one, a reader fetches the leader's provisional entry, the entry vanishes, the sync exits 4, and the reader pushes the merge. |
| **the leader appends a synced claim, and the order in the offers file decides** | No violation. It needs no fence, and one more fsync for each merge. |

A sync exits 4 only if it reads each of its offers, then its cancellation, and no claim before that. The leader must read the offers again after its claim.
The file can then be deleted at any time. A receipt names offers by ID, since a power loss reuses offsets.

## Upgrade

The first model had a legacy set of old packs with a copied index, which was never built. The model now has the steps of the [conversion](format-3-upgrade.md), and an
old entry is provisional until its fsync. It checks that an upgraded server has every saved push and every partial one that it had acknowledged, and that both servers have the slices of both heads.

Each of ten mutations violates that. The history must be read again, and the rest copied, after a synced fence. Each server needs the slices of both histories, since
the moves are marked as mirrored, and its own history's head. A second upgrader keeps the first store directory, and continues a record until that has the last old move:
skipping every record with an entry loses saved commits after a crash.

The model assumes a fence that no old writer passes. The tests with the real programs check that.

## Not modelled

- Bytes, void entries and the window rule itself; packs, closures and dates. Each model is separate, so their interactions are only reasoned.
- Feeds: several patterns, rotation, a restore, and a read that a power loss splits.
- Restores: backups that are no snapshot, torn witnesses, and a single server, including its search of the feed and its tags.
- Membership: pushes that overlap a repair, reads of the two servers that are not atomic, settings, a copied identity, and the restore of both members.
- Offers: rejections, takeover times, starvation, offers on the second server, and a restore.
- The upgrade: one surviving server, tags, a late replace of `format`, the journal, and the deletion of the old files.

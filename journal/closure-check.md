# The closure check

## The problem

In e58a721 a scrub compared each slice with its own table, and followed links only after a heuristic had raised a
suspicion. After a pack lost its end, its author's next push could fill the same ranges with a slice of equal lengths and
an equal header. The server returned to service without a saved commit, and `repair` exited 0. A million simulated
schedules missed this, as their pushes never had equal sizes. `verify` walked the closures, so it disagreed with `repair`.

## Options

| option | result |
|---|---|
| One more check for each known case: heads in their slices, parts of c79c3ca, parts without entries | Prototype. It fixed those cases, and the next million schedules found another. |
| End `repair` with the walk of `verify` | Prototype: 7.3 to 8.7 s instead of 2.0 to 2.2 s at 30,000 pushes. It needs a set of all objects, so maintenance and `--quick` cannot use it. |
| Look up each object in the object index | Rejected on paper: about one request for each object, and it trusts derived data. |
| Check that each listed object is reachable from the upload's commits | Rejected on paper. It reads no parent, but shows foreign objects and not missing ones. |
| **Check each upload against the objects that its commits add** | Chosen. |

The chosen check is local, and the closure follows by induction. It replaced the search for lost entries, the test of a
part's original records, the heuristic for foreign tables, and the selection of suspect links. `verify` no longer indexes
blobs. Parents' nodes come from a 32 MiB cache, from the clone, or by hash from either server.

It makes one property of writers binding: an upload repeats an object even if another slice has it, unless it
holds a [reuse path](stored-values.md). Servers that c79c3ca
had filled pass, although its merged slices can omit links.

## Cost

Local directories, 4 cores of a busy machine, one run each. The pair is `bkv-bench age --pushes 100000`.

| | e58a721 | with the check |
|---|---|---|
| filling an empty server | 25.6 s, 206 MiB | 35.6 s, 209 MiB |
| scrubbing a stale server without `buckets/` | 7.6 s, 207 MiB | 13.2 s, 218 MiB |
| `verify` | 30.4 s, 720 MiB | 14.3 s, 406 MiB |
| filling with one push of 3 million small values | 4.8 s, 220 MiB, 1,073 requests | 13.0 s, 227 MiB, 49,689 requests |
| `repair` of that pair | 2.5 s, 198 MiB | 18.1 s, 208 MiB |
| `verify` of that pair | 21.1 s, 748 MiB | 5.9 s, 411 MiB |

`repair --quick` with nothing to do reads 77 KB. The nodes of the large push exceed the cache, and are read again by hash.

## Wrong guesses

- The first version walked an upload's commits one after another. With a cold cache, a push of 3,000 commits took 18,284
  requests, and over 60 s at 40 ms. Prefetching commits and roots in batches gave 12 s.
- An upload seemed small enough to be the unit of work. After a push of a million keys, the shortest step read 340 MB, and the
  copy of a one-key child 662 MB. A large upload is now checked in key ranges, with a cursor that also keeps the result.
- An unconditional check seemed to need no state. But after an accepted loss it would keep every refilled server out of
  service, so those commits are recorded. They are excused only while no copy of the object is found.

## Diverged heads

[Self-healing](self-healing.md) kept a stale server's own head and put the saved one under `recovered/`. A later loss of the
other disk then left the branch without a saved commit, so the intact server's head now wins. Servers in service got no
`recovered/` branch, to avoid clutter. After an unnoticed restore either head may be saved, so both now get one.

## Forged checkpoints

A rollback took its lengths from the checkpoint. Only a replay from offset 0 refutes every forgery: a forger can also write locks,
and entries that end a backward scan early. `maintain` and `repair` make that replay before a truncate. For pushes and steps:

| option | result |
|---|---|
| trust the checkpoint | 9 of the 16 cases of the directed test failed |
| seal only | not built: no abandoned byte would be removed without an administrator |
| scan backwards to the pack's last commit | not built: unbounded, and a new pack has none |
| replay from an offset in the lock's name, for at most 4 MiB | chosen. It costs one more read in a rollback that truncates |

The offset takes 40 bits of the name's random field, so the earlier releases still parse it. A forged lock together with a forged
checkpoint still deceives a push, but that forger has a lab's key, and can send the same truncate directly. The lock of a copied
clone can have the same effect, if its rollback copy omits the other copy's pushes.

A lock of 0.1 or 0.2 has no offset, so once the record exceeds 4 MiB its bytes stay until `maintain`. A replay of only the last 4 MiB was
tried (384e7b2) and removed. It misses a commit between the lock and that window: with a checkpoint that also omitted the commit,
a directed test truncated 100 of 200 committed bytes.

## The slice index after read errors, and the cost of part keys

A transient read error left slices out of a stored run for good: a directed test found 0 of 360 commits afterwards. The object
index leaves a gap in that case. That was rejected here without a trial, since each lookup scans from the first gap to the last,
and `Extend` would retry a permanent bad sector before any newer entry. Such a slice gets a reserved key instead, and each client
reads it again before its first lookup.

A push of many keys adds few entries, so no run covered its parts, and every healing step read their tables to compute keys. The
header's table digest would avoid that in format 2 only, and would hide a corrupt table. The keys are now computed only for a lookup
of parts, and cached. After one push of 150,000 keys, whose tables have 6.2 MB, steps that each copy one small push read:

| step | before | after |
|---|---|---|
| first, which checks the large upload | 78.0 MB | 71.9 MB |
| second and third | 6.0 MB each | 23 and 28 KB |

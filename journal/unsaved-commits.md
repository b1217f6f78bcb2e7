# Lazy clones and unsaved commits

## Problem

A lazy clone pulled a partial push, committed on it, and could never push once that server's disk was lost.
Separately, a lazy fetch appended a barrier to make a new head durable: it failed on a full disk, and a read-only
account got a head that a power loss made unreadable.

## When to download

| option | cost | verdict |
|---|---|---|
| at fetch | one call site; but during an outage each of 600 labs that only follows `main` downloads what all labs pushed | rejected without building it |
| before a local ref or the staged tree depends on the commit | four call sites; one load and one index lookup if the head was not seen on both servers | chosen |

Entries that are not yet durable are the exception: a power loss would break a remote branch too, so the fetch downloads
their slices. Dependencies are always durable, so that is at most the end of one push for each ref. The last entry of
an idle record is never quoted, though. With the other server down, a clone of a store made by one 4 MB push would have
downloaded all of it. So above 64 KiB the fetch tries a barrier first, and downloads only if the write is refused.

## Which commits are unsaved

- **By ancestry from the other server's heads.** Exact, but a merge of 600 branches needs the other server's history of
  all of them. Kept only as the path without requests.
- **By looking the commit up in both object indexes.** Chosen when both servers answer. It also sees that a leader's merge
  has two copies before the second ref moves. It needs "a server with a commit has its closure", which parallel parts
  broke; a part with commits now waits for the earlier parts.
- **From one record.** The first server's bytes are the same whether or not the second commit followed, so no rule is both
  exact and bounded. A missing quote of the other server looked like enough. It is not: a clone's first push to a remote without
  a checkpoint quotes nothing (that would download an entire initial import), a repair quotes nothing, and a push whose second server
  fails late does quote it. So entries now carry a flag, and a late failure appends one more entry. The quote remains the rule for
  entries of the first release. For killed writers the nearest 8 pushes are downloaded, up to 256 KiB.
- **A receipt on the first server after each saved push** would be exact. It adds a synced append to every push, and
  old clients do not write it, so it was not built.

The flags live in the push ID. The first release always sets its lowest bit, and only compares it with its own. A suffix on the author was
the alternative, but old clients print that.

## Tags

The second server gets a tag only after the first has accepted it, so a new tag needs the first server. A push with a new tag is
withheld from the second server as a whole, because a push is all or nothing on each server. A fetched tag stays replaceable until
it has been seen on both.

## Measured

`clone --lazy` of a store of 100 MB in one push, over loopback HTTP through a proxy; one run each. The writer was this version. With the
first release as the writer the bytes are within 1%, except in the fifth row, which has 5 KB.

| state of the pair | downloaded |
|---|---|
| healthy, or second server down with nothing unsaved | 58 B |
| second server down, after 61 partial pushes of 5 MB in all | 5.2 MB |
| both up, not yet repaired | 5.2 MB |
| repaired | 5 KB |
| repaired, first server down | 57 KB |
| repaired, second server down again | 5.3 MB: the first server's record does not show the repair of the second |

## A provisional head whose upload is collected

Seed 9700033000080, at 30322a4b: a lazy sync fetches the entry of a killed push on a single server. A power loss removes that entry, and `remote gc` deletes its upload before the merge has downloaded it.
A directed test shows that the clone recovers. That sync exits 8 before its branch moves, the next exits 8 to report the lost head, and the third saves the clone's commits.

| option | outcome |
|---|---|
| Fetch again after a merge that misses an object | That fetch reports the lost head, so the sync would still exit 8, once instead of twice. Not built. |
| Also report only a head that was known to be durable | A reader can see an acknowledged entry before its receipt. If a restore then removes it, the clone has seen the same bytes, and would report the loss of a saved push only by a warning. Not built. |

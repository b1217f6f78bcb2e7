# SL6: tens of thousands of tags took quadratic time

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A push of 30,000 new tags was stopped after 240 s. After a killed `push --tags`, each listing checked the whole upload once for each tag.
- **Test.** `TestListingChecksTheUploadOfUnconfirmedTagsOnce`. The other causes cost only CPU, and were measured by profiles of local directories on tmpfs, with one commit for each tag.

| cause | fix | its CPU time before |
|---|---|---|
| each append searched the cached records for a branch | a flag | 6.8 s of a push of 8,000 tags |
| each sent commit was compared with a new list of all heads | a set | 16 s of a push of 30,000 |
| each lookup of the indexer sorted the seen heads, and then walked them | both only after a change | 18 s in 31 s of maintenance beside 30,000 |
| `CheckHeads` checked one upload for each unconfirmed ref | once for each slice | |

A push of 8,000 tags took 21 s of CPU, and now takes 11 s. One of 30,000 takes 40 to 48 s, so each tag costs 1.3 to 1.6 ms at both sizes.

## 3,000 new tags on a slow link stay slower than in release 0.4

They took 56 s over HTTP with 40 ms, and 1 Mbit/s to each server. That is linear. These bodies went to or came from each server:

| what | requests | MB |
|---|---|---|
| barriers, entries and confirmations | 9,000 | 1.3 |
| notes, witnesses and marks | 6,000 | 0.5 |
| reads of the records | 8,900 | 1.3 |
| reads of `state`, after each barrier and each entry | 6,000 | 2.4 |

The appends alone need 14 s of that link for each server, and the entries go to one server after the other. So no change within format 3 reaches the 15 s of 0.4, which wrote one entry for all tags.
One read of `state` after all barriers, and one after all entries, would save 44% of the bytes. It was not built: `Member.Commit` would no longer check the snapshot itself, and every caller's verdict rests on that.

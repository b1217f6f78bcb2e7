# Which operations every push needs

## The problem

In a burst of 3,000 small pushes both servers' processors are full, and at 1,000 IOPS the burst takes 16.5 s. A push made 58 requests and 5 disk writes on each server, and the aim was 30 and 3.
**That aim is missed: a push now makes 42 requests, waits for 3 disk writes, and causes 2 more later.** This page has the operations. [sftp-requests.md](sftp-requests.md) has what each costs OpenSSH:
5 µs for a request, 80 µs for a batch, and 120 µs for an fsync.

## The operations of a warm push on one server

The counts are from the log of `sftp-server` in `TestPushTakesThreeFsyncsAndFewRequestsOfEachOpenSSHServer`. *Before* is after the changes of sftp-requests.md.

| round trip | operation | before | now | what needs it in every push |
|---|---|---|---|---|
| 1 | read the record from the base | 4 | 1, its size | Safety does not: the window rule decides. Without the size, a head that only the second server has would split the branch, instead of refusing the push |
| 1 | read `state` | 4 | 1, its size | Safety does not, on a base that an earlier read has followed. Without the size, a stale or retired member would get the entry (I9a), and a new `max-push-size` would be ignored |
| 1 | size of the witness file | 1 | 1 | SFTP cannot read from the end of a file |
| 1 | size of `absent` | 1 | 1 | A push restores a lost value that its clone has |
| 1 | size of the offers | 1 | 1 | A plain push would starve the leader of a shared branch |
| 1 | append the slice, with an fsync | 4 | 4 | I3 |
| 1 | read the marker, the trailer and the size | 3 | 2 | I3: an append's reply has no offset. The size also gives the server's clock |
| 1 | look for the seal | 1 | 1 | I2: a rollback's truncate may be in transit |
| 1 | append to `.index` | 3 | 3 | The second copy of the header and the table; see below |
| 2 | read the newest witness | 3 | 3 | I9a: any command notices the loss of another lab's push |
| 2 or 3 | append the entry, with an fsync | 5 | 4 | It moves the ref |
| 2 or 3 | append the note, with an fsync | 4 | 4 | A pattern fetch sees every saved push, also after a power loss |
| 2 or 3 | read the entry back | 2 | 1 | I1: only that shows whether it is accepted |
| 2 or 3 | read `state` | 4 | 3 | I8: the push is saved only under an unchanged snapshot |
| 2 or 3 | read the slice's trailer | 3 | 3 | I5: a restore in place can remove the slice and keep the base |
| 3 | read the position of the other server's witness | 3 | 3 | I9a |
| later | append the mark and the witness | 3 | 3 | I9a, I10 |
| later | append the confirmation | 3 | 3 | I4 for readers, and the first server's date. Without it each reader checks the slices, and `gc` appends a barrier |
| | **total** | **52** | **42** | |

Ten opens and ten closes are among the 42.

## The changes

| change | gain by itself, on each server | why it is safe |
|---|---|---|
| Sizes instead of reads in round trip 1 | 6 requests, and 440 bytes of replies | The batch of the previous entry has read both files after this base, and a client may pause for any time before an entry |
| The marker and the size, without the trailer | 1 request | No other bytes fit between the two. A copied clone's append behind the slice now costs a side file |
| The entry must not create its record | 1 request | An entry without its base's file is an orphan anyway |
| No file time of `state` after the entry, nor of the record beside an agreeing clock | 2 requests | Round trip 1 has read both clocks. A file that would end at a sector's boundary keeps its stat |
| No second read of the base's anchor | 1 read over HTTP | The read-back begins with it |
| The first server's witness is read in the batch of its entry | one batch of five, on that server | Its range is fixed in round trip 1, and the model of restores has that order |

The SFTP stream of that test's push, whose slice has 6,677 bytes and whose remote has a path of 82, went from 11,035 to 10,686 bytes, and its replies from 2,792 to 2,081. A first push went from 78 requests to 74.
By the costs above, the changes save 50 to 130 µs of about 1,000. Six alternating rounds of 100 pushes could not show that, at a load of 90 on 32 cores: 1.4 to 2.1 ms for a push and a server, against 1.6 to 2.0 ms before.
After a change of `state`, a clone's next push takes one more round trip.

`TestPushesMayCompareSizesBeforeTheirEntry` in `internal/model/refs` has 15 million states without a violation. Its controls show what must stay:

| rule | counterexample without it |
|---|---|
| The base is one that a read of `state` has followed | A push reads a provisional snapshot. A power loss removes it, and a collection writes another of that size and fences. The push is killed between its void entry and `state`. The next one uses that base and its old pack, which the collection deletes |
| `state` is read after the entry | The same two snapshots: the push exits 0 under the first |
| The entry names its base's anchor | After a restore, a rival's entry gives the record its old size |
| The size of the pack, in the pack model | A copied clone's bytes land behind the marker |

A refusal has no entry, and so no read of `state`. `CheckPresumptions` adds one, or a stale member could refuse a push. `TestNoResultOfAPushRestsOnTheSizeOfTheState` shows that.

## The disk

`slow-disk/run.sh` puts the first server's journalled ext4 on a file that completes 100 writes a second, and maps each write to its file. These are writes for each push, among 200 labs, in two runs.

| | data | record | `.index` | feeds | directories | journal and other metadata | total | seconds |
|---|---|---|---|---|---|---|---|---|
| during a later push | 1.8 | 1.0 | | 0.1 | | 0.1 | 3.0 | 6.1 to 6.4 |
| after it, by the kernel's writeback | | 1.0 | 1.0 | | | 0.1 | 2.1 | |
| during a first push | 1.0 | 2.0 | | 0.3 to 0.4 | 1.5 | 0.8 | 5.7 | 11.8, 12.9 |

So a lone burst needs 3 writes for each push, and one that meets the writeback of the previous burst needs 5. One of the six later rounds met half of that, and took 8.2 s. This probably explains the cluster's 16.5 s.
The second write of the record is the confirmation's. The data takes 1.8 because a slice of 3.2 KB crosses a page, and ext4 scatters the blocks of a file below 64 KiB:
100 such files had 16 extents each after 20 appends, and 19 after 120. An older pack should thus need one write.

| option | gain | why it lost |
|---|---|---|
| Append to `.index` only for each 4 KiB (commit d93c2e90) | 3 requests, and the later write: 4.1 instead of 5.1. A lone burst took the same 6.1 to 6.3 s | `TestRelayGetsPastDamageOnItsSource` fails. After one disk is replaced, a flipped bit in a recent header or table on the other has no second copy, and a quick repair stops |
| The same only under load | the same | The load shows only in elapsed times, so a repair's result would depend on them |
| No fsync of the note | 0.9 writes on a fast disk, and 0.1 on a slow one, where the waiting pushes share the write of a page | After a power loss, a pattern fetch would miss a saved push. The simulation has that control |
| That fsync on one server only | half of that | A reader of one server could no longer trust its feed. Not built |
| Pad a slice to the end of its page | 0.8 writes in a pack's first 20 pushes | 0.9 KB more on the link that bounds the burst, and on the disk. Not built |
| The header's copy in the record, or no confirmation | 1 later write | The former doubles every read of a record, and the latter moves its cost to each reader. Not built |

## First pushes

On a slow disk a first push takes twice as long as a later one, and the aim was 1.3 times. Nothing here changed that.

| operation | why it stays |
|---|---|
| The barrier, with its fsync | It creates the record before `state` is read, so that a collection lists and fences it. Without the fsync, a power loss would make the entry an orphan, which reports a loss |
| Two directory fsyncs for the record, and two for the pack | Another client may have created `XX` and died before its fsync. Only an entry in that directory would disprove that, and a new clone knows of few |
| The lock | Maintenance finds a torn pack by it |

A new pack in the directory of a known slice would need no mkdir and one fsync less. But all labs that have cloned one branch would then share one directory.

## Wrong guesses

- The five disk writes seemed to be those of the five files. The two shared files cost almost nothing, and two of the five do not delay their own push.
- `.index` seemed to be only a hint, and the specification said that it is rebuilt from the data. Nothing rebuilds it, and repairs use it.
- Half of the requests seemed to be half of the server's time. The batches and the fsyncs are two thirds of it. Two of a push's eight batches serve only the check of the first server against the second one's witness.

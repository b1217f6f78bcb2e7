# The state of the pushes during a long outage

## Problem

While one server is out of service, every push is partial, and its upload stays in `upload.State.Unsaved`. The push that saves them must read each back, or send it again after a new epoch.
Each took 810 bytes of JSON. A push decoded two copies of the list, encoded it four times, wrote it four times, and made an ancestry query for each element.
In a profile of 800 such pushes, decoding took 34% of the CPU time, the queries 18%, encoding 18% and the writes 5%.

## Options

| option | result |
|---|---|
| merge consecutive uploads into one | Not built. An upload is the unit of `Replaced`, of `Narrow` and of a resend, so one corrupt slice would resend the whole outage. |
| move old uploads to a file that only a saving push reads | Not built. It is the only way to a constant cost. But a new epoch, a failover and a dropped commit also change old uploads, and two files need an order of fsyncs that a power loss respects. |
| keep the list and its rules, and make it cheaper | Chosen, and [partly undone](#the-binary-encoding-was-undone). |

## Numbers

One-value pushes of a clone in memory, single runs on a busy machine. The CPU time is the mean of the 100 pushes before the given one, and includes the commit.

| build | bytes for each upload | CPU at push 100 | at 800 | at 2,000 |
|---|---|---|---|---|
| before | 810 | 13 ms | 104 ms | not run |
| all but the last 16 uploads in binary; no query for a reported upload; one encoding for both files | 189 | 7 ms | 17 ms | 37 ms |
| bases before the head; the durable copy is decoded only if its count differs | 146 | 7 ms | 15 ms | 24 ms |

The first encoding wrote an upload's head before its bases. The table of the last two hashes then never had the previous head, which cost 32 bytes for each upload.

## The binary encoding was undone

Release 0.5 ignored the field with the older uploads. An independent tester made 20 partial pushes, corrupted the first on both servers, and ran 0.5's `push` in that clone. It exited 0, and a new clone then exited 8.
A false `saved` is worse than the cost, so the encoding of commit 39dc7c4c was removed. Each earlier partial push again added about 3 KB of writes to a push, which was PS1.

## It has returned behind the required feature

Release 0.5 cannot push to a remote that requires marks, so a clone uses the binary field only there. `TestStateListsEveryUnsavedUploadInTheFieldOfRelease05` keeps it out of the others.

- A refused push of release 0.5 may rewrite the state without that field. It also drops the count of the durable copy, so the next push reads the uploads from there.
- A restore of both servers can remove the feature again. Their return to service hashes everything, which covers what release 0.5 would not read back.

The cost stays linear, at a fifth of the bytes and one lookup for each earlier push: `TestEarlierPartialPushesAddLittleToTheStateOfAPush`. The CPU times above were not measured again.

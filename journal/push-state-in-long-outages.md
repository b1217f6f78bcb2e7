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
| keep the list and its rules, and make it cheaper | Chosen. The decoded list is the same, so no rule changes. |

## Numbers

One-value pushes of a clone in memory, single runs on a busy machine. The CPU time is the mean of the 100 pushes before the given one, and includes the commit.

| build | bytes for each upload | CPU at push 100 | at 800 | at 2,000 |
|---|---|---|---|---|
| before | 810 | 13 ms | 104 ms | not run |
| all but the last 16 uploads in binary; no query for a reported upload; one encoding for both files | 189 | 7 ms | 17 ms | 37 ms |
| bases before the head; the durable copy is decoded only if its count differs | 146 | 7 ms | 15 ms | 24 ms |

The first encoding wrote an upload's head before its bases. The table of the last two hashes then never had the previous head, which cost 32 bytes for each upload.

## Costs

- The cost still grows: each earlier partial push adds 584 written bytes and one lookup in the store to a push, against 3,226 and four (`TestEarlierPartialPushesAddLittleToAPush`).
- Release 0.5 ignores the field `OlderUploads`. If it runs in a clone in which this release has made more than 16 unsaved pushes, it reads back only the last 16.
  This release then finds the others again in the durable copy.

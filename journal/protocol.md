# The remote protocol: choices made before the first measurement

The starting design was a length record used as a compare-and-swap, one pack for each machine, and
seal before truncate. These are the points where the implementation differs from its first form, and
why. They were decided by counting round trips and bytes; `push-storm.md` has the measurements.

## Resending an aborted upload

One upload in 17 fails on the standard link, and a push has four. Options:

| option | extra round trips | cost |
|---|---|---|
| continue after the prefix, then read the whole range back | 2, and a download of the range | slowest |
| append a marker, find it, resend | 2 | |
| move to a new pack | 0 | about one push in 9 leaves a pack behind: 100,000 packs for a million pushes |
| **marker and payload in one append** | 0 or 1 | the aborted prefix stays in the pack, about 3% of its size |

The last was chosen. With the marker inside the append, "the marker is at size - n" proves the range.
A size check sent beside the retry guesses the offset, so the marker is usually read in the same round
trip as the final size.

It needs a slice that does not contain its own offsets, or a moved data append would force a new
index append. So the offsets are in the slice reference.

## Tokens instead of expected heads

An update expects the nonce of the entry that last set the ref: 8 bytes instead of a head and a slice
reference (60), twice in every entry. A version counter was rejected: a power loss can remove version 5
and another push can take that number, after which a commit that expects 5 would drop a commit.

## Applying a nonce once

Remembering every nonce would make a replay from a checkpoint differ from a replay from offset 0,
unless checkpoints held all nonces. Replay skips only a frame equal to the previous one. A second copy
that arrives later counts as another attempt, which tokens already make harmless.

## Links are labelled with commits

A fetch has to know where to stop. A local set of fetched slices would be needed for each server,
although objects are read from only one of them. Instead each link carries a prefix of the commit that
is needed from it, and the commit graph answers. That needs no state and works across servers.

## Dependencies are always durable

A branch's own parent slice could be left unconfirmed, since the expected token protects the ref. But
a refused entry still commits its slices, whose dependency might then be gone. So every dependency is
confirmed. The barrier for that is sent beside the upload, and costs no round trip.

## Positions carry an anchor

A running hash can be checked only by replaying up to it. Each position also has the last 4 bytes of its
frame, so a remembered position behind the checkpoint costs a 5-byte read. A mismatch there is not yet
evidence, since one damaged copy of an entry explains it; a full replay decides.

## The lock is off the critical path

Safety never rests on the lock, so nothing waits for it: its mkdir travels beside the upload, and its
deletion beside the read-back. Waiting would add four round trips to six.

## A push that is behind

If the server's head descends from the pushed one, git refuses. Here the result is `up-to-date`,
because that is also how a rerun settles an unknown outcome after someone has pushed on top.

## Where upkeep runs

Inline upkeep for one push in 16 would be the p99. Upkeep beside the push needs an election, and leaves
the tail of a burst without a checkpoint. A detached process, chosen by the offset of its push's entry,
has neither problem.

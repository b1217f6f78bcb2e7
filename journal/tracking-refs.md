# Tracking refs, and what a read may conclude

## Problem

After a restore of every server, `fetch` moved `origin/main` backwards and discarded the last copy of a saved commit.
`checkDescent` compared each server with `Memory`, and skipped provisional heads and earlier epochs. No test failed
without it. A read of one server exited 0, and `Memory` followed `set-url`, so a push to a test copy flagged both
production servers.

## Decisions

**The guard uses the tracking refs, not `Memory`.** They are durable, and the old head is stored in the same
transaction that moves the ref. `Memory` may be old or absent.

**Every head that was seen is pushed back.** Pushing back only heads known to be saved cannot work: a reader sees the
newest entry as provisional, and cannot know whether a partial push was completed later. The cost is a `recovered/`
branch for a commit that was never saved, after a power loss or a disk loss together with a race.

**The push back is followed by another fetch.** Patching the first result would need cases for refusal, partial
success and new branches. Rounds are limited to three.

**A lazy clone with deferred history relies on the record.** If the entry of its previous head is still there in the
same epoch, the ref has only moved forwards. Otherwise it downloads the commits in between. An ordinary fetch sends
no additional request.

**State files are named by URL.** Rearranging files by index was not atomic with the change of the configuration. A
file of the first release is read until the URL has one of its own. A new URL inherits only the expected identity.
`set-url` adds the heads to `kept/`, which both keeps them and excludes them from `repair`. That alone made `repair`
of a single server at a new, empty URL restore nothing, so empty directories count as a replacement.

## A wrong guess

For the restored second server, I first held that a reader cannot tell a restore from a power loss, and returned exit 8
whenever the only reachable server lacked a head that had been seen on both. 2,000 simulated schedules passed, but a
power loss between a read and the fsync would have given a false exit 8. A reader can tell: the slice is durable before
its entry is sent (I3), and only sealed packs are truncated (I2). A missing slice in an unsealed pack proves the loss,
needs no history, and also works with one URL.

## The sync that exited 8 beside an intact server

The first server refused the push, so the second was never asked to commit. The first then lost its disk while the
push withdrew, which left neither a refusal nor a copy, and only that server's error. A directed test that empties the
disk at each request reproduced it. The push now starts again on the remaining server.

## Not solved

- If an unchanged URL comes to hold another repository, the early upload reaches it before `format` is read. Preventing
  that costs every push a round trip.
- One production server together with a used copy of the other looks exactly like a pair with a restored server.

## Restoring a lost push atomically

A lazy fetch pushed lost heads back one at a time, because one head without its objects fails a whole push. Readers
saw half of a push for about a second. A fetch of one branch had the same fault in full clones, without a time limit.

| option | outcome |
|---|---|
| Push each head to `recovered/` first, to find the complete ones | not built: it leaves permanent branches |
| One push of all lost heads. If an object is missing, find the incomplete heads by downloading, and push the rest | chosen |

A clone that never had one of a push's heads, or lacks its objects, still restores only the others. The length record
that grouped them is lost, and withholding a head could lose its last copy.

## Half of a push came back

A fetch also pushed back the heads in the stored server state. A push adds and replaces those one at a time, so they can be any
subset of one entry's refs (seed 130867387 at b8304f2). Deleting all refs with the same token would have fixed that seed, but not a
first push, which records only the refs whose commits are local. So branches now come back only from tracking refs, which move in
one transaction. A tag has none, and was forgotten by a push that planned on it, or by a fetch that was killed between its two
writes. It now stays in the state, marked as missing, until a fetch has queued it.

A clone that fetched only one branch of a push still restores only that one: discarding it could lose a saved commit.

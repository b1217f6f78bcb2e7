# The session of format 3: records, feeds, losses and membership

## The problem

The [models](format-3-ref-model.md) give the rules for one record, the feeds and the snapshots, each by itself. `internal/replica` must keep
all of them at once, for pushes, fetches and healing, within three round trips and 4 KB for a push.

## Decisions

**Speculate on the cached snapshot.** An operation sends its first requests beside the read of `state`. If that shows another snapshot or
directory, the whole operation starts again. Snapshots change a few times a year, so one restart replaces a case in every caller.
A pair's push of refs alone takes 3 round trips and read 2,748 bytes before confirmations and orders were added. A test holds it below 3,000.

**The store directory's name is the identity, whatever it is.** A fixed syntax would have made the restore procedure generate hexadecimal digits.

**One set of cursors, stored with the records.** The model has a cursor for each set of patterns, stored after the heads. Instead the clone
caches each record's last entry, and a note only marks it as outdated. Cache and cursors are one file, so no order of writes can separate them.
Only a read that follows the notes may clear the mark. My first version let any read do so, which a concurrent read of an exact name would have broken.

**The witness is read in the background.** Its three dependent requests (size, tail, position) run beside the three round trips of a push.
In the last one the batch waits a quarter of a round trip for the witness. Without that wait, a single server's push took a fourth round trip whenever the two replies tied.

**A failed fsync is a stale reason, and needs no marker file.** The other member records it. A single server that refuses writes refuses pushes too.

## What the tests and the simulation refuted

| first version | counterexample | now |
|---|---|---|
| one read of a record is believed | A reply with zeros hid the last entry behind the barrier, so a push dropped a commit. About 8% of the seeds failed by such replies. | No append has a zero byte, so such a read is repeated. Applied to every append-only file, this doubled the reads of the catalog (13 to 24 KB), which has zeros. |
| a cached entry holds until a note follows | A power loss removed a killed writer's entry, and no note ever came. | An entry is read again until it is settled. |
| a listing skips a durable entry of unchanged size | After a rollback, another tag had the same size. | A cursor whose note is gone outdates the whole cache. |
| only own appends are positions | A reader that had seen a saved head got the older one from a restored server, while the other was down. | A confirmed entry is a position too. |
| an update goes on to the second server if the first fails | The admitted member got the newer generation, so the intact one counted as restored. | Only a snapshot that any client may copy goes on. |
| the newest snapshot ever seen counts | Backups of both servers were admitted under a lower generation, and the clone called both retired for ever. | Servers that agree with each other outrank it. |
| a new URL inherits the old one's positions | A push to a file copy flagged the real pair after `set-url`. | It inherits nothing. |
| every client flags a loss | `remote status` of a backup's directory took the original out of service. | A command without a repository writes no flag. |
| a barrier is repeated until its window is open | On a slow link, that never happened on a busy branch, and the push never learnt that it was refused. | The caller sees the head after each barrier. |
| a new epoch only discards positions | A single server was rolled back to before its repair. | A return to an earlier epoch, in service, is a loss. |

## Dates

[format-3-dates.md](format-3-dates.md) has the rules for clocks, and the costs. The search interpolates, because it then finds a move by its sequence almost at once.
A run of void entries once took 25 round trips to cross, so an empty probe grows eightfold.

A record cannot show that its end was lost. An epoch in each entry can, but then two replaced disks would make every date of an idle branch ambiguous.
So the snapshot lists each return to service, and whether a member was intact.

## Which branch had a commit first

`merge --exclude` needs an order among the moves of different refs, which format 2 got from its single record. My first version grouped moves whose times overlap.
Within 2 s it then merged an excluded lab's commit. Each move now has a hybrid logical clock. A lab can only pull what it has seen, so the first holder has the lowest value whatever the clocks show.


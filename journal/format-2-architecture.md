# The protocol of formats 1 and 2

This was the manual's description of the protocol until [format 3](format-3.md) replaced it. The older notes and bugs refer to its mechanisms and reasons.
The code, and the pages that it names, are those of commit c9f5b82.

A bkv server stores files and runs no bkv logic. All coordination happens in the clients, through one
append-only file. guarantees.md says what that provides, and format.md
gives the bytes. glossary.md defines the terms.

## The length record decides everything

Every client replays a server's `lengths` file with the same pure function, and gets each ref's head
and each pack's committed lengths. The order of the appends is the order of events, so appending an
entry and reading the file back is a compare-and-swap that no dead or paused client can block.

Each machine appends its objects to a pack of its own, so 300 uploads run in parallel. One upload is a
*slice*: an extent of the pack's data file, and a header that links to the slices that it builds on.

## A push

Over OpenSSH, a push of a clone's own branch takes four round trips, five fsyncs on the first server and four on the second. On a busy
remote the second server gets a fifth, which saves reading its tail twice.

| round trip | first server | second server |
|---|---|---|
| 1 | append data and slice, and check their sizes; take the lock; read `format`, the checkpoint root and the anchor of the last durable position | the same |
| 2 | append the `commit` entry; read the record's tail back; check the packs; delete the lock | read the record's tail |
| 3 | | append the `commit` entry; read it back; check the packs; delete the lock |
| 4 | append the second server's durable position, and the *receipt* | append the receipt |

Each record then has a position of the other server behind the push, so any client notices if either server loses it. A receipt
states that the entry has arrived promptly, or that every server has saved the push. A failure of that last append is only a warning.

The requests that follow an append are pipelined behind it, and their replies count only if every earlier one succeeded.
Over HTTP the same code sends them after the acknowledgement.

The upload starts from what the client has stored about the server, and is discarded in the rare case that the record
contradicts it. Until `format` has been checked, it appends only to an existing pack, so it cannot reach another repository.
The servers commit in the order that `format` gives, so racing pushes are decided on the first.

The first entry is an *early commit*: it expects the ref's token from the clone's previous push, without a read of the tail.
To the server that is a writer that has paused since then. It requires all of these:

- This clone made the last move of each pushed branch, on both servers and in their current epochs, and saw no other writer.
- Both servers answer the first round trip as expected.
- The upload has no parts, builds only on durable entries, and ends within 4 s.

Any other push reads both tails first, and takes five round trips. A `sync` that qualifies for an early commit pushes
before it pulls, and is done if that push is accepted. An idle `sync` takes two round trips and writes nothing.

Over SFTP, the first attempt of an upload below 1.5 MiB pauses while 128 KiB are unanswered, so that simultaneous pushes do not
overflow the queue in front of a server. Other requests pass it during the pauses. The limit ends once a write is answered within
1.5 round trips, so it costs a lone push one round trip.

A failed append to a pack is sent again at once, behind a new marker in the same pack. After four interruptions, or two and half the retry
timeout, one of more than 16 KiB is instead continued at the size of the file, and then read back. If late bytes displace it, the next
attempt waits for a stable size before each piece, and the third also sends pieces of 16 KiB. A piece that arrives whole without a reply
starts the append again, as its fsync may have failed. After 8 of those the pieces are short too, and 16 fail the push on that server. A branch of more than 4 MiB is split
into parts on three packs. A push commits the lengths of its verified slices after parts, between branches, and four times in each
lock timeout. So no other client rolls them back, and a killed push resumes from its committed parts and branches. Pushes of other
branches keep those parts for 30 days. The sizes of parts and of SFTP
writes follow the measured rate, and a part that is interrupted repeatedly is split further. A slow download restarts on the
other server if that is much faster.

If one server stalls, the other gets the commit after about 3 s, or later on a slow link. The push then waits until the stalled server answers or
times out.

### A server that has missed pushes

Moving a ref on a server that lags on it also brings that server the moves that it has missed. The push therefore reads those
entries on the other server, newest first. If one of them has moved further refs, which the lagging server would still lack, the push
commits only on the other server for now. It runs maintenance steps, whose replication copies such an entry whole. A ref that has diverged gets a
`recovered/` branch instead, which also ends the wait. After the retry timeout the steps ignore the lease. If they finish without that result, or
once they have taken a minute in all, the push continues without the lagging server, and exits 5.

A branch that only this clone has pushed needs no search, if its token states a group of one ref. Otherwise the search ends 8 MiB before the checkpoint, and an older
missed move counts as one of several refs.

While the other server is unreachable, nothing can be searched. The ref's token there, as the clone last saw it, then states the
size of its group. A push that moves a lagging ref without its whole group exits 6.
A token of an earlier release states none. The fetch that sees it takes the size from the entries after the checkpoint.

### The check of the packs

A restore may remove an upload at any time, so a server counts towards exit code 0 only with `VerdictSaved` from
`upload.ConfirmPacks`. Before it sends an entry, the clone stores digests of the upload. It keeps that *unsaved upload* until a
push has confirmed its head, so the check also covers refused and interrupted pushes, and offers that another client has merged.

| data | what is read | when | if it differs |
|---|---|---|---|
| a refused upload, or committed parts and branches, that the push reuses | every table, and every byte that this command has not sent | before the entry | it is sent again |
| the push's own upload | sizes, and both ends of the newest appends | after the entry | the server has lost data |
| unsaved uploads in the history that the push does not send | sizes, and both ends of each extent | after the entry, or once the head is found on the server | the same, unless it was never committed or every object of its commits is readable |
| other slices that the push links to, or that hold an unchanged head | sizes | with the other reads | the server has lost data, unless a repair has accepted that size |

If the check relies on a repair's copy or accepted size, it reads the record again. A new epoch then fails the push on that server,
as its repair may have just begun. So does a request that fails. If the clone loses its stored state, its unsaved uploads count as
other slices.

### Every byte of a changed value

A push exits 0 only if the same command has sent, or read back, every byte of each value that its commits change, on each server.
An object is *readable* if the server returns it by hash, from committed bytes, and it decodes to that hash without a local base.

A *dependent* is an object that the upload could omit or shorten: an unchanged chunk, a value that an ancestor has, or a
delta. Reading it back moves as many bytes as sending it, and takes about four more round trips, but the server
and every later pull are spared a second copy. The upload decides before its entry:

| dependents | what the push does |
|---|---|
| less than 128 KiB in all, or any one below 4 KiB | sends them whole, without a request |
| all others | reads back the older copy or the delta's base, and sends whole what is unreadable |

The clone also stores the *unsaved commits*: those for which it has sent an entry, until a push has saved them on every server. Once all
servers have its heads, a push or an idle sync reads back those in its history that an earlier command uploaded for any ref, from each server. It
sends what is unreadable as a slice without links. If the clone has no copy either, it fails on that server until the loss is accepted.
So the first saved push after an outage downloads what the clone has pushed meanwhile. So does a partial push that follows an interrupted one.

A read-back that takes longer than a second stores its progress, and a push that was interrupted continues it for up to 7 days.
Otherwise a push that never lives as long as its download would never end. A push that ends without an interruption deletes that progress.

Unchanged keys and older history are not read, and neither is a value that a merge takes unchanged from a parent.

### Values that an ancestor has

In format 2, a push can omit the values that a commit has renamed, copied or brought back. Its header instead holds a
reuse path: the commits, nodes and chunk lists that lead to them from the commit's parent. Only the closure
check reads it. A full fetch has the ancestors anyway, and a lazy clone finds objects by hash.

The push searches the local store, without a request: first the keys that the commit changes, then the values that its ancestors have
removed, then the parent's whole tree. Each stage reads at most 8 MiB plus 16 times the size of the values, up to 256 MiB. The last two
read far less for a value that the clone has stored after the parent, as that is probably new. What is not found is sent.

An ancestor may lack objects, for example after `repair --accept-loss`. So the push also reads back the members of its paths, and uploads
again without paths if one is unreadable.

## Rollback

A lock announces an unfinished push, and nobody waits for it. A client that finds a lock without
progress for the lock timeout appends a `seal`, reads it back, truncates the pack to its final committed
lengths, and deletes the lock. A paused writer that resumes finds its commit void and continues in a
new pack. An uncontended push checks for such locks; under contention, maintenance does.

A killed push may have appended to a short pack. So the rollback, `remote status` and `verify --quick` hash the last committed table and
record of each pack of the current epoch with an unfinished push. Bit rot gives the same mismatch, so the server stays in service: the two commands
report the loss, and the rollback keeps the uncommitted bytes, until a scrub or `repair` has restored the pack's content.

A restore can remove a seal while its truncate is in transit. So a client appends to a pack again only if its
last push there ended without a long pause. On a pair, a rollback also records the seal's position on the other
server and reads the seal again before it truncates, so that such a restore is noticed. While the other server
is unavailable the bytes stay, unless the disk is full.

If a server's modification times never advance, no lock appears expired. A background step, `maintain` or `repair`
then waits for the lock timeout, and rolls back the pushes that have not grown meanwhile.

The lock's name holds the *rollback copy*: the pack's committed lengths before the push. It never decides
a length, since a crash can leave it behind a saved push. It is a lower bound that reveals a corrupt record,
so `verify`, `repair` and maintenance compare it with the record when they check the sizes of all packs.

No truncate relies on a checkpoint. The lock's name also has an offset of the record from before any entry that exceeds its lengths, and a
replay from there must confirm the seal and the final lengths. Without such a lock the replay starts at offset 0. A push or a step replays at
most 4 MiB, and otherwise only seals the pack. `maintain` and `repair` trust no lock either: they replay the whole record, and
remove the bytes that the others have left.

## A pull

A client reads the checkpoint root, then the buckets of the refs that it asked for and the few KiB of
the record after the checkpoint. It follows slice headers back to commits that it has, and reads those
extents in bulk. It checks the closure of each head before it moves a ref, and downloads by hash
whatever is missing or corrupt, from either server.

A tracking ref moves only to a descendant, unless the same local transaction keeps its old head under another
name (fetching.md). Before a local ref of a lazy clone descends from a commit that one server lacks,
the clone downloads that commit's objects. A tag is committed on the second server only after the first has
durably accepted it.

Bucket digests are not used to find a pull's objects: hashes are random, so 2,000 new objects change
about 2,000 buckets. They tell which refs moved, and what one mirror has that the other lacks. The
object index serves lookups by hash, on which lazy clones rely.

## Lazy clones and unsaved commits

A lazy clone downloads what an unsaved commit adds before any local ref depends on it:

| command | first downloads |
|---|---|
| `clone`, `pull`, `sync`, `merge`, `switch`, `branch`, `tag` | everything that the unsaved commits in the new history add |
| `cherry-pick`, `revert`, `restore` | the values that it copies, unless their commit is known to be saved |

A head that a fetch has seen on both servers is saved, and costs no request. While only one server is usable, its length record
shows which pushes may not have reached the other: those without a receipt that says so, also refused and interrupted ones. Earlier releases append none, and can be killed
between the two servers, so the nearest 8 other pushes are downloaded too, up to 256 KiB. So is a push from an earlier outage, unless a later push to both servers includes it.

If a new head is still provisional, a lazy fetch downloads the end of that push. Above 64 KiB, a client with write access instead
appends a few bytes to the length record, which makes the head durable.

A lazy fetch defers the history of new branches if it exceeds 96 KiB, plus 8 KiB for each branch. It downloads that history in
bulk, with one request for 64 pushes, when a command needs it:

| needs the whole history | does not |
|---|---|
| `log` beyond the local commits | `log` within them, or with `-n` |
| `REV~N` with N above 8 | a smaller N |
| a hash prefix that matches no local commit | a full hash |
| a merge of three or more heads, or of two whose base is not local | a pull or merge whose base is local |
| a push of a branch that starts in the deferred part | a push on top of a fetched head |

## The time of a push

`BRANCH@{DATE}` needs the time of each commit entry, which records the clocks of both its client and the server. If they differ,
the order of the neighbouring entries usually shows which is right. Otherwise each date between the two is ambiguous.

An entry is dated before it is sent. If its read-back comes more than 2 s later, the client appends a *delay marker* with the current
time, and each date between the two is ambiguous. If its writer is killed before its receipt, dates are ambiguous until a later entry shows
that it has arrived. Healing copies that interval. An entry that follows one with a later server time is dated by its neighbours.
If the clocks differ, and the server's was read only from replies that took more than 2 s, the entry gets a marker with the latest possible time.

A wrong clock goes undetected only if there is no server time to compare it with, and the error is too small to put the push out
of order. The server's time is missing if its file times never advance, for the relative date of a reader without write access,
and for some pushes of release 0.1.

## Maintenance and self-healing

Clients run maintenance in bounded steps, under a lease. A step writes a *checkpoint*, which is
the replayed state at a position of the record. It extends the object index and rolls back abandoned pushes. It then
runs the repair step, which `bkv repair` runs without a time limit:

1. **Flag.** A server has lost data if its record lacks a position that a client or the other record knows to have
   been durable, or if a pack is shorter than its committed length. It then gets the *stale flag* and a new *epoch*,
   which seals every pack and voids the entries still in transit. The other server's record stores that epoch.
2. **Scrub.** A cursor moves through the server's own record. Every slice is hashed, and every upload and link gets
   the closure check below. What fails is restored as the table shows. A stale server needs one whole pass in its epoch.
   A pass that has relied on a substitute, and then finds its pack corrupt, is repeated.
3. **Replicate.** If the refs differ, a second cursor moves through the other server's record. That order is the
   order of dependencies, so each slice that the slice index lacks is copied after those that it links to. Each copy,
   and each slice that a copy or a ref will name, first gets the closure check. Each push is then replayed in
   an entry of its own, by compare-and-swap, with its author and time. A final
   comparison of the refs decides whether anything is missing, so a wrong cursor only costs time.
4. **Return to service.** The flag is cleared once no ref needs a commit that the scrub lacks, and each branch includes the
   intact server's head. A missing commit is ignored only after every ancestor of every head has been read. Packs with
   uncommitted bytes are first retained.

| lost | restored by | how | how readers find it |
|---|---|---|---|
| objects or the table of a slice | `restoreObjects` | A *replacement* slice gets the same objects. | by hash, or through a pointer file |
| a commit: its header, extent or entry | `copyClosures` | Its upload is copied to a *substitute*. If no server has that upload, it is rebuilt by hash. | in the *slice index* |
| a head | `restoreHeads` | Its ref is fast-forwarded, or it gets a `recovered/` branch. | in the length record |

Two cases cannot wait for a step, and use a push. A fetch pushes a lost head back.
A clone that has read a corrupt object writes it to that server with its next push or sync, from its own store or from the other server.
That precedes the verdict, so a failed write fails the push on that server.

Fetches, scrubs and `verify` read headers, tables and records through `remote.VerifiedRead`. It repeats a read that fails its
check, and calls the data corrupt once two replies are equal, or after three.

A position proves nothing about content: after a restore, another push can fill the ranges of a lost slice. So the
*closure check* defines intact, for healing and for `verify`. An *upload* is a slice with its parts. It is complete if its
tables list every object that its commits add to their parents, and a head is intact if each ancestor is in a complete
upload. The check needs one upload at a time, so it streams. A large one is checked in key ranges, once in each epoch.
A delta counts only if its base is in a value that the commit replaces, and thus in a parent's closure.
An object may be omitted if a [reuse path](#values-that-an-ancestor-has) leads to it from a parent.

| a branch has diverged between | its head | under `recovered/` |
|---|---|---|
| a stale server and an intact one | becomes that of the intact server, which has every saved commit | the stale server's |
| two servers in service, or two stale ones | stays as it is on each, until a `sync` merges them | both, on both servers |

Heads that an unreadable ancestor keeps from being compared have not diverged. Unless a length record orders them, they wait until that ancestor is restored, or
its loss is accepted.

An outage, an old disk and an empty disk thus differ only in where the replication cursor starts. After a restore,
the scrub also copies the slices that were committed since the last position which the other record confirms, as a
late truncate may still remove them. `bkv repair` cannot know whether a server was restored, so it always starts an
epoch; on a server that stays in service, that is a *fence*. A scrub that finds corruption in a pack of the current epoch
appends a fence too, so that no later push uses that pack.

A failed fsync is never retried, since a later success proves nothing about earlier bytes. In a pack it fails the
push on that server. In `lengths` it counts as a loss: the one function that appends there creates `packs/failed-fsync` and sets the
stale flag. Every load reads that marker, and only `bkv repair` deletes it, since healing would trust the server's page cache.
A clone that cannot create the marker stores the failure, and creates it at a later load, unless a `repair` has followed.
`bkv-fileserver` refuses every other write until it is restarted.

An SFTP server reports a failed fsync only once, in a reply that may be lost. So an unacknowledged append is sent again with the same
bytes, followed by a barrier. Replay treats adjacent copies as one entry, so the first may vanish. If another entry separates them, later
positions depend on both. The writer then appends an *entry copy* of each to another file, and a reader that finds zeros in their place
uses that. It ignores the copies if the later entries agree better with the zeros, as they do after healing by an earlier release. If the
writer dies before that, the loss shows once the bytes are evicted.

### The identity of an epoch

A replacement has the `format` of the server that it replaces, and a restore can repeat an epoch's number. So each epoch also has a
random ID. Its marker is created on both servers before it starts, and a healed server gets the other's
markers. A clone stores those that it has seen at each URL.

- **An epoch after a loss admits one directory.** Maintenance heals, and heals from, only the directory of the other server's latest admission. It must have
  that marker, or be at a URL that has led to it: the admitting one, or one at which this clone has seen the marker. Earlier releases heal
  without admissions, so a clone also checks a server in service once in each epoch, and each step copies the other server's latest admission.
- **A `repair` outranks every admission that began before it.** Admissions are ordered by a generation before their epoch. Maintenance keeps the generation.
  `repair` increments it with an admission, and again to confirm the admission of each directory that it uses. So a marker in transit is at most 1 ahead.
  It also admits a restored backup that has lost nothing, unless the other server is restored or stale too, as in a rehearsal.
- **Another ID for a known number proves a repair after a restore.** A clone whose position is lost then appends fences until the epoch
  exceeds its own, in place of the stale flag. So the numbers only grow for every clone.

### Accepted losses

`repair --accept-loss` appends to a list on each server before it moves a ref, and ends with a new epoch.
A clone reads the list when a download fails, and with its first push in each epoch after the first. One rule then applies: a walk skips a
listed object that has no copy, and continues from a listed commit with its listed ancestors. I5 and I6a hold for the closure without those.

- The ancestors come only from evidence: a ref's previous head, or the commits and links of an upload whose other commits are readable. So the
  commit graph reports no false ancestry, but may miss some. A fetch then pushes a head back without need, which is harmless.
- A merge base that a missed ancestor could change is an error, since an older base would apply changes twice. A commit that the clone has
  neither fetched nor sent is no such ancestor. No commit is written again under another hash, which would have the same effect.
- The checksums of the commit graph include its gaps. So the graph is rebuilt if the clone's list is lost or a gap closes, and earlier releases ignore it.
- A clone with accepted losses looks for restored copies with its first fetch in each epoch. Even a full one downloads on demand what it lacks.
- A clone that has a lost commit knows more history than the servers do. Its push relies only on commits that the servers can reach, and never on a
  commit that the pushed ref has discarded. It sends the others, or fails.

### What a clone stores about a loss

Every session stores this evidence, also one that only reads. `status` uses it.

| evidence | stored when | cleared when |
|---|---|---|
| the loss flag | a server has lost data, or its URL holds another one | a transfer or listing finds it in service |
| unconfirmed refs | the server shows a later epoch, or no server has a known head | a fetch or push reads that ref again |
| findings | a read, `verify`, `remote status` or `repair` finds corruption | a transfer can read the objects, or a later epoch has repaired or accepted it; `verify` or `repair` passes |

A new epoch supersedes the positions that reveal a restore. So `verify` and `remote status` compare the heads themselves, and so does
the first `sync` in each epoch. That reads the commits since the clone's last fetch of each branch, and no values.

### Scheduling

| a step is due when | who runs it |
|---|---|
| the first server's length record passes a multiple of 5 KiB, about every fifteenth push | the client of that push |
| a push or sync finds that a server of a pair is stale, or lacks a head | that client |
| `sync --watch` has run for about 10 s, and then about hourly | the watcher |

A step normally runs in the background, where it can be killed. So a command runs a short one inline, after its push, in any of
these cases:

- The clone's last background step did not finish, and the checkpoint lags by 15 KiB.
- The clone's last eight background steps did not finish.
- The checkpoint lags by 320 KiB.

Pushes take priority over maintenance:

- **A step yields the link.** It is cancelled once a push or fetch of the same clone has run for 0.5 s, and
  restarts afterwards. Each consecutive cancellation doubles that time, up to 8 s, so a busy clone finishes too.
- **A step is sized by the link.** Before more than 256 KiB of index work, the client measures its rate, and takes
  what fits in 20 s. Larger merges are left to faster clients, until a lookup would read 32 index runs.
- **One client works at a time.** It holds a lease on the first server, which expires `BKV_LOCK_TIMEOUT` after
  its last renewal. A step that stalls stops renewing it after 10 minutes.
  `bkv maintain` and `bkv repair` do not wait for the lease.

A long tail slows every push, so a checkpoint that lags by 15 KiB is renewed before the step, without the lease, and yields only
after 8 s. On a busy remote, the clients sample their requests to at most four such checkpoints a second, and one step in 2 s.

## Upgrading the format

A value is encoded once, when it is stored in a clone. A push to a remote of format 2 copies the stored record, and one to
format 1 converts it. `bkv remote upgrade` is a repair step that needs every server in service, and rewrites no object:

1. It replaces `format` on both servers. Earlier releases then begin no operation.
2. It appends a fence to each. That voids their entries in transit, and its mark stops their operations in progress.
3. It compares the heads, since a new epoch supersedes the positions by which clients notice a restore.

The new `format` names the fence's epoch, and slices of format 2 are committed only from that epoch on. So an earlier release never
meets one, and each server is usable after any step. Any maintenance step finishes an upgrade that has begun on either server. A server
that has lost data gets the higher of the two versions with its new epoch. An early upload uses the stored format, and is discarded
if the file that the push then reads does not permit it.

## One branch, many writers

A refused `sync` leaves its head committed as an *offer*, and so does one that finds others waiting. The
author of the oldest offer, the *leader*, merges the servers' heads and all offers that cause no conflict, and then
the offers that have arrived meanwhile. It reads only the values that a rule needs, and leaves its own branch as it is.
The others poll the new bytes of the record. Once they see their commits in the merge, a push that moves no ref verifies
that it is durable.

If the leader is late, the next sync takes over. It holds a lease meanwhile, so that the others do not also repeat a slow merge,
and it stops if another leader merges its commit first. Any number of leaders is safe, as each makes an ordinary push.

Before it pushes, the leader stores the commits and the objects that its merge creates in its own clone, so that
`repair` can restore them. The merge thus has as many copies as any other commit, and syncs are also combined while
one server is down.

Syncs with `--rules` form a separate queue for each set of rules, whose leader merges under them. After a leader has lost
two races, the pushes and syncs that cannot merge its offer wait until the branch moves, for the time that the leader states. That
doubles with each further loss, up to 30 s. A leader that has lost 16 races in over 5 minutes exits 6.

A refused `push` is never an offer, nor is a `sync` with `--ff-only`. A `sync` with resolutions offers the merge that has applied
them. One that ends with a conflict cancels its offer, and then updates the branch to its own head on each server. The new token
refuses the push of a leader that read the offer earlier. If the branch has moved meanwhile, the sync fetches and merges again. Without
every server, while their heads differ, or if an append of the offer may still arrive, its status is `unknown` and its error says that the
commit may still be merged. A sync whose commit one server has already accepted ends as `partial`.

After an outage, one sync holds the branch's *catch-up lease* and copies what the lagging server lacks. The others wait for it
before they merge, so their lazy clones download none of that. After a minute they use only the server that is ahead, and end as
`partial`. The holder's entry on the server that is ahead counts as a single copy, so later syncs still see the lag.

The holder's claim states an upper bound of its rate. Every 15 s a waiting sync may measure its own upload to the lagging server, under
a second lease, and copies too if it is four times as fast. A holder gives up the lease after 10 minutes. On a branch with several writers, a sync
skips a server that it could not reach, and fetches again if that server returns.

## Invariants

Comments in the code refer to these by number. A number without its letter means both parts. The parts of I6, I7 and I9 are
separate rules. I5 is one rule with two implementations: a push has the objects, and a repair has only the servers' tables.

| | invariant | enforced in |
|---|---|---|
| I1 | Only the length record says what is committed. No lock or clock is needed for safety. | `lengthlog`: `Tables.Apply` |
| I2 | A pack is truncated only once it is sealed, and only to its final committed lengths. IDs are never reused, so a truncate is harmless however late it arrives. | `remote`: `Server.RollBack` |
| I3 | A range is committed only when it is verified to be durable and at its offset: its append of n bytes was acknowledged, and a later size check shows that exactly n bytes follow a durable offset, or begin with the append's fresh marker. An append that was continued is read back whole after its last acknowledgement. | `remote/upload`: `packWriter.appendVerified` |
| I4 | A client acts only on a durable prefix of the record: up to a checkpoint, or up to an entry of its own that was acknowledged before the read. The rest is provisional, since a power loss can remove it. | `remote`: `Server.advanceDurable` |
| I5a | A push commits a head only with its whole closure on the same server. A slice depends only on durably committed slices, or on slices of the same entry. | `remote/upload`: `ConfirmPlan` |
| I5b | So does a repair: its refs and links name only slices that have passed the closure check. | `repair`: the type `closureSlice` |
| I6a | Every object is verified on arrival, and a local ref moves only after its objects are durable. | `objectcache`: `Reader.CompleteClosures` |
| I6b | No fetch or push discards a head that it has seen on a server. | `tracking`: `Session.Fetch` |
| I7a | Checkpoints and cursors are derived. Their loss costs time, never a right answer. | `remote`: `Server.Resolve`, `Server.ReadCursor` |
| I7b | So are the indexes: saved objects are never moved or deleted, and the tables of the committed slices locate them all. | `remote/download`: `Finder.Download`, `SliceIndex.Find` |
| I8 | `saved` means in the record of every server. Either server alone serves every saved push. | `push`: `pairPush.getResult`, from the verdicts of `upload.ConfirmPacks` |
| I9a | A server that has lost data is taken out of service, and no push or read of heads uses it. | `mirror`: `Session.CompareServers` and `Session.FlagLosses`, from each `remote.LossError` |
| I9b | It returns only once it has a new epoch, has been hashed whole, and has every head again with its closure. | `repair`: `step.returnToService` |

# The simulation of format 3

Format 3 may become the default only when every ported fault test passes. This note says what is ported, what the schedules
have found, and what is open. The author of the port wrote none of the protocol. Every status is model-labelled.
[The next note](format-3-seeds.md) has the later finds, and a review of the changed checks.

## Design

| option | outcome |
|---|---|
| A second simulator for format 3 | Rejected: the workload, the value model and the recovery are most of the code, and know no layout. |
| One `layout` for each server, behind which each format has its auditor | Chosen. The trace hashes of seeds 0 to 199 of formats 1 and 2 were equal before and after. |
| The product's decoder for records, as the auditor of format 2 uses | Rejected: a mutation of the window rule would then pass. The auditor has its own frames, window rule, paths and search for slices. It shares the decoders of payloads, markers and tables. |
| No auditor after a loss, as in format 2 | Rejected. The auditor stays. Until the repair, a slice of an earlier disk counts as present, and the return to service is checked at its own entry. |

Everything that only formats 1 and 2 need is in `legacy_*_test.go`. After those files are deleted, the compiler names about 22 lines that call into them.

Wrong guesses:

- The first run hung. A client held a `sync.Mutex` across a request, and simulated time does not advance while a goroutine waits for one. The simulator's runtime now lets it, and that mutex is a channel.
- I expected an entry to become durable by itself, since in format 2 any later push syncs it. In a record of its own, a killed writer's entry stays unsynced. The recovery therefore lets the kernel write the records before it compares the servers, and after it has checked the saves.
- A durable note can be split by another append, which is correct: readers then list the records.
- The first combination of old packs with a new record changed one seed of format 2, which the comparison of hashes showed.

## Checks

| check of format 2 | on format 3 |
|---|---|
| An accepted entry's slices are durable and intact, and hold its closure with each delta's base (I3, I5) | ported, for every move of an entry, again after each power loss, and after a loss too |
| Branches only fast-forward; tags never move, and reach the first server first | ported. A stale member, and a repair with `--accept-loss` after a loss, may replace a head |
| Quoted positions are durable (I4) | ported: "is on the other server" and "is mirrored" |
| No intact server is marked (I9) | ported. New: a member returns to service only with every saved commit and every closure, and only after a remount |
| A truncate needs a durable seal, at exactly the committed length (I2) | ported: a durable seal, and no truncate, delete or replace removes a slice that an accepted move reaches |
| Only derived data is replaced (I1) | ported: records, feeds, `state`, `absent`, `format` and `.data` |
| A checkpoint equals the replay (I7) | not applicable. Derived files are still damaged |
| `saved` is durable on every server, `partial` on one, with the push's uploads | ported, for each ref by its own result. New: a durable note, and no save after a stale flag |
| A refused push has moved no ref | stricter: also not by a late entry |
| A read has every earlier save, has compared every server, and pushes lost heads back | ported |
| No half of a push of two branches | not applicable: refs move separately |
| Values, merges and conflicts (promises 2 and 5) | ported. New: no leader merges the offer of a sync that has reported a conflict |
| A replayed entry repeats a real move | ported: a copied move was accepted before |
| The class of each error | ported. Two concurrent admissions may end with "run the command again" |
| The reports of `status`, `verify` and `remote status` | ported |
| Dates and the reflog were not read | new. A date is right to 3 s or refused, unless two clocks were wrong |
| After a further push no lock or uncommitted byte remains | changed with the design: after `maintain` no locked pack is torn, two days later no lock remains, and `remote gc` leaves no unreached pack |
| The recovery needs no manual command but `repair --start` | ported, with one admission. It had a rename, repairs in the clones and waits of eight days, which are gone. Two differences remain. A scrub begins once a week, so bit rot is healed only because the recovery's `verify` stores its findings. The loss of a mere barrier shows only in a push, so each clone syncs once more while a loss is unnoticed |
| The kinds of schedule "last copy", "corrupt record" and "restore report" | ported, with their checks. "The end of `lengths`" is the end of each record that has grown, and "committed bytes" are the intact records of the slices that a move reached |
| Clients of release 0.1, and upgrades during a schedule | the first is not applicable. **To do:** the upgrade to format 3 is in no schedule |

A failed fsync now combines with every fault but a loss. Its bytes stay readable, and become zeros at the remount.

## Mutations

`TestChecksCatchEachMutationOfFormat3` requires for each mutation a seed that fails with it and not without it.

| mutation of format 2 | on format 3 |
|---|---|
| I2: truncate without a seal; to the rollback copy | ported: without a seal; the whole pack |
| I3: trust an acknowledged append; a size without an acknowledgement | ported: without its checks; an unacknowledged append. New: no fsync of a slice, and only of its last handle |
| I4: report an unsynced head as saved; take every read as durable | ported: take a head in the record as saved; no fsync of an entry, or of a note |
| I4: leave a failed fsync to the caller; do not repeat an append | not applicable: no entry depends on another's bytes |
| I4: heal before the remount | ported |
| I5: omit objects without a confirmation, or without a reuse path | ported: link without evidence; no reuse path. New: a catch-up without slices, and gc without a new collection count |
| I5: a delta without its base; I6: a local ref without its trees | ported |
| I6: do not push a lost head back | ported |
| I7: trust a damaged checkpoint | not applicable. New: a fetch ignores the notes |
| I8: one copy as saved; each head of a split on one server | ported |
| I9: return to service without a closure check; keep a diverged head | ported as three: without the missed moves, the missing files, or the check of own heads. New: use a stale member. The diverged head is ported |
| Promise 3: push a diverged head | ported. New: a catch-up does so, an entry behind its window, a tag on the second server alone, an unknown outcome as refused |
| The two of the last copy, the one of the corrupt record, and the five of reports | ported: `TestChecksCatchEachMutationOfLossesAndReports`. A window that counts no zeros stands in for the replay of a corrupt record. "A new epoch excuses a saved head" needed 227 report seeds, and needs 7 of the restore reports |
| none | New: a date ignores the latest time |

A sync that reports a conflict without cancelling its offer passed 1,000 seeds: the leader's merge nearly always conflicts too. A directed test catches that mutation instead.

## Directed tests

[The table of ported tests](ported-tests/simulation.md) has each test, and the bugs that they have found.

## Bugs found

Rates are of the schedules of that kind at the time.

| bug | found by | state |
|---|---|---|
| **Promise 3.** One zeroed reply hid the last entry, and a push dropped an accepted commit. Others made a fetch miss a save for good, or flagged an intact server | 8% of transient schedules | fixed: a reply with zeros is read again |
| **Promise 1.** A fetch stored a head that it had only seen as saved, so a push exited 0 with an unsynced entry, or without a note | 3% | fixed: confirmations |
| **Promise 1.** A restore between a push's slice and its entry left a saved head without its upload | 3% of loss schedules | fixed: trailers are read after the entry |
| **Promise 3.** A catch-up copied a stale member's backward move to the intact server | 1 seed | fixed |
| A member returned to service while a displaced append filled the range of a lost slice | 1 seed | fixed |
| An admission wrote its snapshot only to the new server, which took the intact one out of service | 2 seeds | fixed |
| A push took an upload that `remote gc` had deleted for a loss, in two ways, and flagged both intact servers | 0.5% | fixed |
| A leader without a usable server panicked | `bkv-bench history`, then 1 seed | fixed |
| A leader's heartbeats passed for the progress of its claim, so a lost reply hung the sync | 2% | fixed |
| Appends to the catalog and to `absent` had no timeout, so a lost reply hung maintenance | 1% | fixed |
| Dates gave a head seconds before its push, and a `recovered/` branch before it existed | 1% | fixed |
| `repair --admit` after a restore in place fenced no record, so a late entry was accepted without its slice | directed | fixed |
| A return to service waited for an unsaved head without a copy | 2 seeds | fixed |
| A full disk, and a restore without a record's directory, were reported as a missing file | 1% | fixed |
| A failed stat of a feed caused a read of negative length | 0.3% | fixed |
| `verify` with one URL of a pair was partial; a zeroed read of `format` was a loss; a quick `verify` misreported an emptied disk | every loss schedule; 0.4%; directed | fixed |
| **Promise 1.** A repeated push confirmed a descendant that one server lacked, or had without a note | 3 of 2,500 | fixed |
| A listing of the records failed if a directory vanished meanwhile | 1 seed | fixed |
| A repair failed if a power loss removed a pack between its stat and its read | 1 of 2,500 | fixed |
| A member returns to service while an unsaved older move that only it has lacks its slice, unlisted in `absent`; or while its data file holds another slice at the offset of the peer's side file | 0.5% of loss schedules | fixed |
| A push that sends lost commits again links to the discarded upload, so its move reaches a missing slice, although it has every object | directed | fixed |
| No maintenance clears a damaged unsaved slice that only one server has, so `verify` keeps failing | 1 seed | fixed |
| After a restore without `packs/`, the write of a side file ends with a bare "file does not exist" | 1 seed | fixed: the error names a missing path, and a catch-up restores the layout. My first fix created `packs/`, which hid the missing `heads/` |
| A repair succeeds, and `verify` in the same clone then misses a saved commit | 1 seed | fixed |
| After the recovery and a sync, `status` still lists a lost server: the clone kept the finding of a slice that no move reaches any more | 4 seeds | fixed, while the records have at most 1 MiB |
| A lazy clone's push searched for the objects of its read-back for an hour, under persistent faults | 1 of 800 | not reproduced after the waiting lookups got one timeout |
| **Promise 1.** A sync was saved although a restore had removed a part of its offer. The leader reads only the offer's last trailer | 4 seeds | fixed: the author reads the others |
| **Promise 1.** The first 12 bytes of a truncated trailer passed for a trailer with one corrupt byte | 1 seed | fixed |
| **Promise 2.** No clone could fetch an object that only an earlier move reached, behind the links of a lost slice, while `verify` passed | 1 seed | fixed: such a lookup reads every move |
| **Promise 2.** One zeroed reply hid a marker, so a member returned to service without that slice | 1 seed | fixed: an invalid marker is read again |
| An ancestry check stopped at a slice with only resent commits, so `verify` reported a saved commit as lost on an intact server | 1 seed | fixed |
| After `--accept-loss` no clone was possible: the salvage took such a slice's link to a newer commit for a parent | 1 of 300 | fixed. My directed test passed without the fix, so there is none |
| A sync never ended once the server of its offers had left service, which only the leader's fork knew | 1 seed | fixed |
| A leader panicked if its last server left service during the merge | 1 seed | fixed, without a directed test that fails |
| Maintenance flagged the intact server if the other had lost a slice behind its own, newer head | 1 seed | fixed |
| Replication passed an unsynced entry, and never copied it again after a power loss | 1 seed, once the eight days were gone | fixed: a barrier syncs it |
| A fetch cached a partial push as settled, and missed its loss, as the note followed the cursor | 1 seed | fixed, except during an outage |
| A repair missed a zeroed entry that a later one followed, so its author then took every server out of service | 17% of corrupt record schedules | fixed: a full repair checks every recent witness |
| A push whose unacknowledged entry was visibly behind its window was unknown, where format 2 refuses | most corrupt record schedules | fixed |
| `repair --admit` refused a retired directory beside a stale member, which left no way out | 3 seeds | fixed |
| `remote gc` failed with a bare error if a pack vanished after its listing | 1 seed | fixed |
| A lazy clone could not read a provisional head that it had merged, after power losses of both the server and the clone | 1 seed | fixed: its seen move is then stored durably |
| A repair failed if `remote gc` deleted a pack after its listing | 1 seed | fixed |
| After `--accept-loss`, a lazy clone's sync of a branch from an intact commit failed for a lost object | 1 of 300 | **open**, not diagnosed |
| A member returns to service although its head's slice is lost on both servers, if both were restored during that push | 1 seed | **open** |
| A date gives a head before any server had accepted it, or an older one than was saved | 5 seeds | **open** |

Four failures were the auditor's. It did not know a slice that was sent only in fragments. It took another slice at a lost one's offset for that one's remains.
It expected a second admission of a directory that only the other server's snapshot named. It expected an idle pack to be closed although the file times never advanced.
| `repair --admit` beside a stale survivor needs `--accept-loss`, which also gives up objects that other clones have | 1% of loss schedules | fixed |

## Runs

Seeds change with the protocol, so a count holds for its commit only.

| kind | program | new seeds | failed |
|---|---|---|---|
| transient | before the last two fixes above | 2,500 | 4 |
| transient | after those fixes | 1,000 | 0 |
| failed fsyncs | before those fixes | 800 | 1 |
| losses | after them | 900 | 5 |
| reports | after them | 100, not new | 2 |

The later runs used working copies at, or a few commits before, the commit in the first column. Each cell has the seeds and the failures.

| commit | failed fsyncs | losses | reports | restore reports | last copy | corrupt record |
|---|---|---|---|---|---|---|
| d64f50f1 | 1,200: 1 | 1,400: 8 | 800: 7 | 40: 0 | 60: 10 | 60: 41 |
| 96baa71a, the strict recovery | | 2,000: 10 | 300: 1 | 100: 0 | 100: 15 | |
| c4ba5ef4 | 500: 0 | 600: 2 | 500: 6 | | | |
| b335f0a0, with the new salvage | | 1,200: 6 | 200: 0 | | 300: 53, and 3 with the auditor's rule for a salvage | 200: 0 |
| before 42497654 | | 900: 3 | 500: 1 | | 200: 0 | |
| 42497654, the seeds of CI | | 400: 0 | 200: 0 | 40: 0 | 200: 0 | 100: 0 |
| 42497654, new seeds | | 600: 2 | | | | |
| 6497c4f9, new seeds | 500: 0 | 800: 2 | 500: 1 | | | |
| 6111c00f, the seeds of CI | 200: 1 | 400: 3 | 200: 0 | 40: 0 | 200: 0 | 100: 0 |

Two tests of format 2 have failed since a change to the object index omitted one read, which shifts every later draw:
`TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` (a rollback leaves uncommitted bytes behind corrupt ones) and seed 2000000000169
(`status` lists a healed server as lost, after a sync). Restoring the read would only restore the old draws, so both are left failing.

`bkv-bench history --format 3` ran with 6 clients for 40 to 60 s of load.

| flags | operations | violations |
|---|---|---|
| `--sftp --disk-loss --bit-rot` | 1,013 | 6, all the recorder's: it did not know the warning for an admitted server |
| the same, corrected | 1,478 | 0 |
| `--sftp --agents --disk-loss` | 1,398 | 0 |
| `--disk-loss --bit-rot --self-heal`, twice | 1,872 and 1,797 | 5 and 4: the leader's panic, and in the first run an unsaved corrupt slice that failed `verify` |
| the same after the fix of the panic, with another seed | 1,882 | 0 |
| `--sftp --agents --disk-loss --bit-rot` | 1,493 | 0 |

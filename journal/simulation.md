# Simulation

## The problem

The protocol's promises depend on interleavings that real servers produce once a year: a truncate that
lands minutes late, a power loss between a read and the next sync. A model of the protocol had been
checked, but not this code, and not the pair, restores, checkpoints, lazy clones or liveness.

## Design

The simulation calls the public API, with the in-memory file system and an in-memory transport, under
`testing/synctest`. Driving `internal/remote` directly would have been cheaper, but several of the bugs
below are in the layers above and below it. One goroutine owns the world: it waits until every process
is blocked, sorts their new requests, and handles one event.

**Cost.** The first version took 55 ms of CPU for each schedule, mostly for pings and retries during
minute-long partitions. Shorter timeouts and partitions, a budget of faults for each run, fewer commands,
a trace hash without formatting, a small reserve file and larger initial stacks brought it to about
27 ms. They were changed together, and not timed separately. The profile is flat after that.

**Replay.** Share of seeds whose trace differed between two processes:

| Attempt | Differed |
|---|---|
| One thread, no garbage collection during a run, requests sorted | 0 of 100, which looked finished; 1 to 2% of 1,500 later; 18 of 40 once requests shared their hedges |
| Runtime overlay: timers and `select` draw from a seeded stream; no preemption | 8 of 1,200 |
| Timers in creation order, and `select` by a hash of seed and time | 3 of 1,200 |
| Child contexts cancelled in creation order, not in map order | 0 of 1,497 |

Making the product independent of those orders was rejected: each is a legitimate race between a hedge,
a ping and a cancellation, and every tuning change would have added more. Map order is left random, so
the replay test still fails if a request depends on it. The price is one more build of the standard library.

**A check that could not fail.** The mutation "report an unsynced head as saved" survived 1,000 seeds.
The workload rarely repeated a push while its entry was still unsynced. With a fault that kills the
author at that point, and with failed commands repeated, the first seed catches it. The same change
exposed bug 11.

## Bugs found

Each has a directed test, named here without its `Test` prefix.

| | Bug | Found by | Fix | Test |
|---|---|---|---|---|
| 1 | A push whose durable prefix was empty never appended the barrier that its plan needed, and timed out for ever. Losing the unsynced state file was enough. | 9% of the first 1,000 seeds | Compare with the current epoch, not that of the durable prefix | `PushWithoutMemoryOfTheServerConfirmsItsBase` |
| 2 | A commit zeroed in one reply still decoded, under another hash, and the push reported corruption. | 6 of 1,000 seeds | Read the history once more | `ZeroedReplyIsReadAgain` |
| 3 | **Data loss.** An `init` killed after its first mkdir was repeated without syncing that directory's entry. A later power loss removed the repository with its commits. | 15 of 54,000 seeds | `Init` syncs every ancestor | `CloneThatWasKilledAtAnyWriteSurvivesALaterPowerLoss` |
| 4 | A lazy read spent its one retry on an outdated catalog, so a single zeroed reply was corruption. | 31 of 54,000 seeds | Read a damaged record again at once | `ZeroedRecordIsReadAgainAfterAnOutdatedCatalog` |
| 5 | **Data loss.** A lazy clone took an unsynced head. A power loss removed the entry, rollback removed the values, and the clone could neither read them nor push what it had built on them. | Review, then a directed test | A lazy fetch appends a barrier beside its reads, and confirms the new entries. Its first version skipped that on a full disk, which 1 seed in 5,000 caught | `LazyCloneKeepsNoHeadWhoseValuesCanBeRolledBack` |
| 6 | `ls-remote` on a pair reported corruption when a provisional head vanished. | Directed test | List again if the refs have changed | `ListingOfAnEntryThatVanishesIsNoLoss` |
| 7 | A disk emptied during a command gave a bare "file does not exist". | 11 of 5,000 seeds | It is a loss of data | `DiskThatIsEmptiedDuringACommandIsReportedAsALoss` |
| 8 | **Damage spread to the intact server.** For a slice whose table and records had both rotted, `repair` wrote a replacement of whatever decoded, relayed it as a whole closure, and moved the intact server's head to it. | 2 of 10,000 seeds | Without a table, the records count only if the surviving entries or checksums match them | `RepairCopiesNoSliceWhoseTableAndRecordsAreBothDamaged` |
| 9 | The same through the relay, which accepted a slice whose records all decoded. | 1 of 10,000 seeds | The same check | The same |
| 10 | **An intact server was marked stale.** A push confirmed that an entry was present and then remembered its head as durable. A power loss had zeroed the entry before it, so replay refused it, and the next fetch saw the head move back. | Review, then a directed test | Remember that such a head may have been refused | `HeadThatAPowerLossTurnsIntoARefusalIsNoLoss` |
| 11 | A push that compared heads reported corruption when a provisional head vanished. | 1 of 12,000 seeds. The directed test had passed, because its client's own barrier made the entry durable | Refresh, and classify again | `PushAgainstAnEntryThatVanishesIsNoLoss` |
| 12 | `verify` reported the rolled back slices of a vanished entry as damage. | 1 of 12,000 seeds | Verify again if the record has changed | `VerificationOfAnEntryThatVanishesFindsNoProblem` |
| 13 | `sync` never ended, and appended offers for ever, if the refusing server's head had rotted: the fetch did without that server, and the push did not. | 1 of 68,000 seeds, and two workers that did not finish | Stop after 6 refusals of one commit | `SyncEndsIfTheRefusingHeadCannotBeFetched` |
| 14 | **A clone could not sync any more.** A commit was killed before its sync, and the next command added it to the commit graph. A power loss kept the graph and lost the commit, which every fetch then skipped. | 1 of 120,000 seeds | Flush the store before indexing | `CommitGraphNeverOutlivesAnUnsyncedCommit` |
| 15 | Caused by the fix for bug 8. Repair moved the refs off a slice that it could not replace, but started no epoch, so a client that remembered the slice linked to it again. | 1 of 120,000 seeds | Such a slice starts an epoch | `NoClientLinksToASliceThatRepairCouldNotReplace` |
| 16 | Bit rot that raised the version in `format` and also damaged another field read as a newer format, so `repair` refused that server. | 2 of 100,000 seeds | A file of the current length is newer only if its digest matches its version | `BitRotInTheVersionAndAnotherFieldIsDamage` |

## Expectations that were wrong

These failed on correct code, and the recovery check was changed:

- "One repair from a new clone always suffices." The damaged server may have held the only copy of a
  partial push, so the repair must also run in its author's clone. And if no record shows that a disk is
  old, repair starts no epoch, so a clone that knows more, or a request from before the restore, can
  show the loss later. A second repair is allowed in exactly that case.
- "One push removes every uncommitted byte." Above 64 packs, bytes without a lock wait for a random
  step of upkeep. There the check pushes until that step has come.

## Open

- A restore that nobody notices stays unsafe until it is noticed. An option that makes `repair` start an
  epoch on the operator's word would close it.
- A lazy clone with read-only access cannot append the barrier, so bug 5 remains for it, until the
  author pushes again.

## Restores, conflicts and self-healing

The first million seeds had no conflict, no overwrite, only atomic restores of one server, and a manual
`repair` at the end. With those gaps closed, the first 117,000 seeds found no wrong value and no lost saved
commit, but these faults. Each has a directed test.

| Bug | Seeds | Fix |
|---|---|---|
| **Old heads with exit 0.** A read flagged the other server, and ignored a failed read-back. That had already discarded the provisional entries from its view. | 2 of 117,000 | A failed refresh leaves the view as it was |
| **One copy only.** Bit rot removed an entry. The entry that depended on it was in a later batch of the scrub, whose replay cannot check earlier positions, so the server returned to service without that commit. | 1 of 13,000 | Look up the links of such entries in the slice index |
| **One copy only.** An index file was lost, and an append put another part's valid table at the same offset. The scrub wrote a replacement with that table's objects, and a copy took the part for the other one. | 4 of 60,000 | A table is corrupt if it does not describe its extent. Equal parts also need equal lengths and last bytes |
| A server without `packs/` never healed. The first fix covered only stale servers. | 2 of 54,000 | Each step creates missing directories |
| After the newest checkpoint was damaged, the fallback was one from before the repair, which contradicted the record. Every step failed. | 1 of 54,000 | Replay from offset 0 then |
| With a corrupt record, a part without a table counted as lost, but copies reused it. The scrub copied its own copies without end. | 1 of 8,000 | Its committed length decides |
| A killed `repair` left a fence that shut out the first release until a step happened to be due. | 7 of 10,000 | A push that sees the fence makes a step due |
| `remote status` exited 8 if a partial push was corrupt. | 4 of 13,000 | That ref counts as split |
| `verify` reported a loss when a power loss cut the second copy of the last entry. | 1 of 117,000 | That counts as a changed record |
| A checkpoint that overlapped a fence reported corruption. | 1 of 117,000 | An empty durable prefix needs no checkpoint |

The value model needed no merge of its own. Every write and every resolution has a value that no other has,
so a commit's content is the writes among its ancestors that nothing supersedes. Resolutions that take a
side were rejected on paper: two opposite ones let a three-way merge revive a superseded value.

Compiling the first release into the simulator would be exact, but needs git history and a second copy of
every step. An overlay makes six functions return early instead.

## Faults that a million schedules missed

Directed scripts lost saved data on e58a721, which the seeds never did. There were three causes. Random sizes
almost never let one slice fill another's ranges exactly. The checks exempted every push that overlapped a restore.
And the authors' clones synced before the final check, which put back whatever healing had left with one copy.

Failing seeds, with the new simulation on the product code of e58a721. A seed stops at its first violation, so the
frequent faults hide some of the rare ones. The rows are classified by that message, and only some seeds were traced.

| Fault of e58a721 | Addition that finds it | First version, of 10,000 | Final version, of 20,020 |
|---|---|---|---|
| A split has a ref for each head on one server only | each server must reach both heads | 68 | 588 |
| Another push's slice is accepted for a lost one | equal sizes, with `packs/` older than `lengths` | 12 | 29 |
| The same, and `repair` exits 0 | `verify` after `repair` | 4 | 8 |
| Another part of c79c3ca is accepted for a lost one | equal parts without a table digest, and a missing pack | 0 | 3 |
| A push is saved although a restore removed its upload | one disk must have both the entry and the uploads | 7 | 16 |
| A lazy fetch restores half of a push | two new branches, checked at every prefix of the record | 4 | 1 |
| A stale server returns with a saved head off its branch | the check before the authors sync | 1 | 130 |

The first version missed the parts, since old `packs/` also loses the slice that links to them, and one missing file
leaves a table that contradicts the data. It needs both files of one pack to vanish. The diverged head needs a push
between a restore and its detection, so one pair in sixteen now starts with that script.

On the current code, the narrowed exemption and the new workload found more faults:

| Fault | Seeds | Result |
|---|---|---|
| **False exit 0.** After a restore, a copy of the clone refilled the pack, so the commit's size check passed. | 4 of 23,000 | Each commit reads back both ends of its appends |
| **False exit 0.** The entry that moved the ref did not check the parts that earlier entries had committed. | 4 of 100,000 | It checks them again |
| A reused part contained a commit that its slice also linked to. That slice counted as the substitute for its own lost dependency. | 1 of 100,000 | A slice does not hold a commit that it links to |
| A stale server never returned: a lost merge was in the leader's clone, and its parent in another, which saw only the merge listed as missing. | 1 of 100,000 | The leader lists the parents too |
| **A commit that a clone had was given up.** It was listed as missing by a hash prefix, and a later reference with the whole hash was dropped as a duplicate. | 1 of 270,000 | The list keeps the whole hash |
| A push, or a lock's rollback copy, shows a real loss that was healed without an epoch, and flags that server. | 4 of about 700,000 | An allowance: nothing is lost, and the pair heals again |

The check of a push that overlaps a restore was too strict in three cases:

- A repair can move a partial push to `recovered/` before that push exits.
- A push may discard its upload and rely on another process's slice, whose loss is then not its own. That includes the
  repetition of a push that was killed between its entry and its read-back.
- A second restore between the entry and the read-back can remove the entry and bring back the upload.

The second case was first taken for a fault of the check alone. In its three seeds the server really lacked an object of
the reported head:

| Cause | Result |
|---|---|
| A push saw that its part was lost, and a full disk refused the stale flag. Its repetition checked only the head's pack. | **A false result**, fixed: after an unfinished push, an up-to-date push checks every pack once. |
| A copied clone's appends had filled the ranges of the lost parent. | A limit. |
| A rollback's truncate, decided before the restore, had filled the parent's pack with zeros. | A limit. |

The exemption also covered an upload that the push itself had committed. It no longer does.

A mutation in which a fetch pushes no lost head back was not caught in 500 seeds, because the recovery's syncs and
repairs restore those heads too. It was dropped at first. Now each read that has compared the servers is checked when it returns,
before anything else can restore the head, and seed 4 catches the mutation.

**Cost.** A schedule takes 1.8 times the CPU of e58a721's: 217 ms against 121 ms for 400 seeds, side by side on a busy
machine, or 60 core-hours for a million. That includes the product's own new checks, which were not timed apart. The
profile is flat, and half of the requests are maintenance in tiny batches, which is what finds the faults of healing.
Killing the background steps of the final syncs gained 2%, within the noise. Larger parts gained 8% more, but give
fewer pushes of several parts. Neither was kept.

**How often the exemptions apply**, counted in 5,000 schedules: a failed probe 41 times, a fence that release 0.1 met 26 times, a lost slice of
another push 9 times, and a manual repair because of a corrupt clone twice. Those for half of a push, and for a loss that is detected after
the healing, never applied.

## A cheaper schedule

The aim was 57 ms, so that one machine with 32 cores runs a million schedules in half an hour, with the same workload, faults and checks.
**That was missed: the cost fell by 29%.** On the product code of b7c6484, 750 seeds kept their trace hashes, results and
coverage, and so did the 20 failing seeds of b8304f2.

The machine was overloaded, so plain repetitions differed by 30%. Sharing one CPU between the builds evicted their caches, and hid every
gain. The figures are CPU time, from builds that took turns after each seed. They still vary by about 3%.

| Change | Before and after, in ms | Kept |
|---|---|---|
| Goroutines start with 64 KiB of stack. The mean that the runtime chose still let many grow | 199, 180 | yes |
| No scavenger, so the next run does not fault its memory in again | 180, 171 | yes |
| No locks for channels and timers, no wakeups, no latency samples | 159, 150 (user time) | yes |
| A span is zeroed as a whole | 151, 144; and 144, 134 | yes |
| The scheduler advances the clock without a timer | 158, 162 | for the next row |
| With that, `synctest.Wait` returns at once if nothing can run | 162, 144 | yes |
| A buffered trace hash, fewer closures and path operations, together | 126, 122 (user time) | yes |
| All of the above, in 750 seeds | 193, 137 | |
| Up to 250 seeds in a worker process, not 50 | not timed apart | yes |
| Huge pages for the heap | 144, 144: the kernel spends what the program saves | no |
| `sync.Mutex` and `sync/atomic` without barriers | 143, 144 | no |
| Goroutine and timer states without barriers | 169, 173 | no |
| Profile-guided optimization | 162, 164 | no |
| `GOEXPERIMENT=jsonv2` | 162, 159 | no |
| `GOEXPERIMENT=sizespecializedmalloc,nogreenteagc` | 144, 145 | no |

Wrong guesses: the checks take only about 5%, so memoizing their replays was not tried. Neither was reusing the coders, which take 2%.
A schedule allocates 34 MB, and no site more than 5% of that. The product's own code is now about 70% of the profile: 15% for the contexts,
timers and goroutines of its requests, 10% for JSON, and nothing else above 2% in one function. `GOAMD64` was not tried, because fused
multiplications could change the drawn durations. Scaling to 32 workers was not measured.

## Three runs of a million schedules

A seed reproduces only at its commit.

| Commit | Schedules | Failures |
|---|---|---|
| 2772fd1 | about 1,000,000 | 20 |
| e83d2fc | 1,000,032 | 303 |
| b8304f2 | 1,000,032 | 20 |

### Fixed

| Commit | Seeds | Fault | Fix |
|---|---|---|---|
| 2772fd1 | 110288384 | **False exit 0.** A restore removed a part, and an upgrade's fence followed the entry. The push ignored its pack check, and found its head in the ref. | The check counts in a later epoch too |
| 2772fd1 | 110642155 | **Half of a push was visible.** The replication cursor had passed a push of two branches, and a later entry named one of them. | Replication applies an entry whole, or leaves it to the final comparison |
| 2772fd1 | 110089404 | After a fence, each stored refused upload cost a plan and a backoff, until the sync timed out. | All are discarded at once |
| 2772fd1 | 110201716 and 14 more | A resumed push committed a head on a corrupt part that no ref needed, and then flagged the server. | It reads the samples first, and sends corrupt parts again |
| e83d2fc | 120249487 and 282 more, classified by their message | A repeated push took a fence during its check of all packs for a loss. | b8304f2 |

The new reads of a resumed push change every later draw, so a pass of those 15 seeds would prove nothing. They were rerun with a
prototype of the fix that starts at the failing command, and 14 passed. In 110065725 the corrupt part was not the last of its
pack. Such a part is no longer sampled, and is left to the scrub.

### Open at the end of those runs

Later changes address these ([push-verdict.md](push-verdict.md)), except for three seeds whose expectation was wrong. In 110936084, no number
of reads can exclude a restore between two of them, so each record may now be on any disk from that of the entry onwards. In 110977452 and
130032047, no client can close the gap between a fence and its completion. Release 0.1 may now refuse a server only if the fence's mark
existed while it ran, where any earlier fence used to excuse it. A current client's push must then clear the mark, and the repeated sync must succeed.

[push-verdict.md](push-verdict.md) has since fixed or explained the rows about the check of a push.

No saved commit was lost in these runs, except through the restore in 110936084. A run ends at its first violation, so
none shows whether the pair would then have healed. Seeds 130867387 ([tracking-refs.md](tracking-refs.md)), 120158286
([epochs.md](epochs.md)) and 120682211 have since been fixed.

| Commit | Seeds | Symptom | Cause |
|---|---|---|---|
| b8304f2 | 130867387 | **Half of an unsaved push is visible** (promise 2). | A push saw two branches in a provisional entry, which a power loss then removed. A later plan relied on one of them, so `replaceClosureSlices` deleted only that one from the stored state. The next fetch pushed the other back alone. |
| e83d2fc | 120158286 | **An epoch number is reused**, and a client flags the healed server. | A fence of the intact server voided the entry of `RecordPeerEpoch`, which does not check its effect. After the healed disk was emptied, the repair chose epoch 3 again. Entries in transit from the first epoch 3 would not be void. The append should be repeated until the summary has that epoch. |
| e83d2fc | 120177544 | **An intact server is flagged** (I9). | A copied clone committed an append of equal size to the same pack, and a rollback removed this push's append. Its entry was void, but the committed lengths covered its slice. So `MayHaveMovedRefs` let the failed pack check count. |
| b8304f2 | 130904822 | The same. | The same. |
| 2772fd1 | 110936084 | A push is saved, although no single disk had its entry and all of its parts. | One restore removed a part. A further restore, in the middle of the read-back, brought that part back and removed one that had already been read. Each read succeeded, as if the loss had followed the push. |
| e83d2fc | 120082118 | `verify` finds a corrupt table of a saved head on one server. | The push built on its earlier upload, which had bit rot outside the samples. No ref had needed that slice, so `verify` had passed. The objects and the other server were intact. |
| e83d2fc | 120007990, 120010527, 120031297, 120105674, 120226388, 120334260, 120392985, 120605227, 120612424, 120653548, 120705301, 120733887, 120801049, 120943513, 120960875, 120973398 | A push is partial, and flags a server that had passed `verify`. | An earlier refused or interrupted upload really is corrupt. Only parts on which no ref can depend are sampled before the entry. For the other uploads, a difference still counts as a loss. Refused uploads could be sampled first too. |
| b8304f2 | 130040005, 130172260, 130256359, 130277872, 130282469, 130310499, 130399011, 130559329, 130559632, 130679482, 130709626, 130783329, 130826684, 130858532, 130994716, 130995511, 130997356 | The same. | The same. For both rows, each trace was checked only for an injected fault in that pack, and for the result of the earlier push. In 130559329 that push was saved, and why its upload was still sampled is unknown. |
| e83d2fc | 120682211 | A push fails with `missing object`. | `CompareHead` reads a history again once after a corrupt reply, and each attempt had one, from different files. |
| 2772fd1 | 110977452 | A push of release 0.1 is partial. | It met an unfinished fence, probably that of a background scrub which had found bit rot in unreferenced parts. The allowance covers only the fence of a `repair`. |
| b8304f2 | 130032047 | The same. | The fence of a `repair` landed 69 s after that process had ended, and no current client had completed it yet. |

## Runs while deltas, reuse and the replay of pushes were added

Each run took new seeds, and the newest commit. Together they had 344,000 schedules, of which 29 failed. One more run, at a6af97c, exited
with an error after 12 s, and its output was overwritten. It is not counted.

| Commits | Schedules for each | Failures |
|---|---|---|
| 2a545a4, ee8f0f5, a4f7efb, 43f89be | 15,000 | 3, 1, 2, 1 |
| 851fbc1, e0bf83b, 8b8bc48, a6af97c | 15,000 | 0 |
| 780a61a (the first with deltas), cb6363d | 15,000 | 6, 12 |
| 32a0ba7 (the first with reuse) | 15,000 | 0 |
| 988d39a, 9acb8a7, 225daaf | 15,000 | 1, 1, 1 |
| d84349a, 1d77b45 | 24,000 | 0, 1 |
| 2c0aef4, 75ac917 | 15,000 | 0 |
| b7d8534 | 32,000 | 0 |
| d3a1ad4 | 24,000 | 0 |

None of the failures was a loss or a wrong answer. Ten cost availability:

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 200004700 at 2a545a4, and 4 more with its message | A needless conflict in an append-only log. | Earlier merges had reordered its lines, and the union rule took that for a move. | 1ccd0ff |
| 200013556 at 2a545a4 | A push is partial, and flags a healed server. | A killed push's part had bit rot. Healing began no epoch, so the clone's next push compared its samples with those bytes. | f5140ed fences such a pack |
| 200054373 at 43f89be | The same. | An emptied server got an epoch number for the second time ([epochs.md](epochs.md)). | f5140ed |
| 200157155 at cb6363d, 200185284 at 988d39a, 200209220 at 9acb8a7 | The same. | The check of an unsaved upload rejected its copy, which linked to the lost slice only for an intact ancestor. | a7ea14f |

In the other 19, the checks misjudged deltas:

| Seeds | Message | Fault of the check | Fix |
|---|---|---|---|
| 6 at 780a61a, 10 at cb6363d | saved, but not durable | It looked for the bytes of a discarded upload, whose value the push had then sent as a delta. | 34d4231 |
| 200159288 at cb6363d | I3 | The auditor did not know a base that was in the same push. | 3c905cb |
| 200223104 at 225daaf, 210041398 at 1d77b45 | saved, but not durable | Healing had copied that delta from the other server, in one append of several slices. The check parsed only the first slice. | b7d8534 |

Those 19 seeds, and the three for a7ea14f, pass at their own commits with only these fixes applied. The other seven were not rerun in that way.

These runs missed a real fault, which directed tests now cover. A push exited 0 with an unreadable value, because its delta or reuse path
relied on a value whose loss was already known (b03677d, 161bb57, 5f372e6). The seeds rarely come near that state: only 10 of 64,000
schedules at 5c44c6e accepted a loss.

## The long run at 5c44c6e

Three of 320,000 schedules failed, for one cause, which is open. One machine did not finish a million in the time available.
A schedule ends at its first violation, so they do not show whether the pair would have healed again.

| Seeds | Effect | Symptom | Cause |
|---|---|---|---|
| 230074494, 230171236, 230189859 | Availability only: no loss, and no wrong answer. | A sync is partial, and flags a healed server that had passed `verify`. | A restore during a push removed one part, and another part of equal size then landed in its range. The push ended unsaved. The repair's copy of the head links to that range, for the part that it now holds. But the clone's samples are of the first part, so `copySearch.hasCopy` takes the link for a lost one. |

All three pushes wrote parts without a table digest, as release 0.1 does, so the two parts had equal headers. The simulation models that
release with the current client's samples, and whether a real clone can reach this state was not tested. A fix could accept a
link to a mismatched part if a repair wrote the copy, since that copy has passed the closure check (I5b).

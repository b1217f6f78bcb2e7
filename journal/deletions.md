# Deleting mechanisms

## The problem

Several losses came from two pieces of code that judged the same thing differently. A review of 0.2 found four ways to restore
an object, two to restore a head and four estimators of a link's rate. It listed mechanisms that might not earn their place, without
trying any deletion. Each section below records one trial: what the deletion cost, or why the mechanism stays.

## Rollback without file times, dates, and the completion of a fence

Each was disabled, and the tests of its package were run, unless the row says otherwise.

| mechanism | without it | decision |
|---|---|---|
| `RollBackUndecided` | A stale lock stays for ever if file times never advance; two directed tests fail. | stays |
| dating the entries of 0.1 by file times | Wrong answers, not only ambiguous ones: three seeds of the property test fail. | stays |
| five clients overrule a server's clock | Dates are ambiguous if every server's clock is wrong. With it, six clients with one wrong clock got wrong answers. | deleted, 20 lines |
| voting by the order of entries | With two wrong clocks in ten and no server time, 0 of 120 dates are certain instead of 84. | stays |
| `CompleteFence` and its trigger | Not run: 0.1 takes a fence's mark for the stale flag, so one `repair` would exclude it from a format 1 pair for good. | stays |

A separate type for durable state was considered, and not built. A push passes either kind to the same comparison, and the one
irreversible action already takes a `sealedPack`, which only a durable seal produces. Instead a `ResolvedState` now carries its own
position, so a caller cannot combine durable tables with a provisional position.

## Restoring objects and heads

Each mechanism was disabled, and the tests were run.

| mechanism | lines | without it | decision |
|---|---|---|---|
| A push writes back the objects that a read found corrupt | 104 | A clone that has read a corrupt object gets exit 0 for a push that builds on it, although one server cannot serve that push. It was deleted in 9f7b612, on the wrong guess that this only costs time, and 3,000 schedules did not show the fault. A reproduction with the real commands did. | restored |
| Replacements, in favour of substitutes | about 95 | See the next table. | stay |
| Copying the slices that were committed after a restore | about 115 | A late delete removes a saved push from a repaired server: `TestLateDeleteRemovesNoSliceThatWasCommittedAfterARestore`. | stays |
| Copying a slice without the objects whose loss was accepted | about 30 | `repair --accept-loss` exits 8, and no later commit gets a second copy: `TestCommitsAfterAnAcceptedLostValueGetTwoCopies`. | stays |
| `repair` restores a clone's heads on a server in service itself, instead of running a fetch | about 120 | See below. | stays |

A substitute stands for a whole upload, so the slices of its suspect packs are hashed again whenever something relies on it. One
bit was flipped in a push of 150,000 values of 1,000 bytes, in 599 slices. These are the bytes of a full `repair` of the pair, one run each:

| | with replacements | with substitutes only |
|---|---|---|
| read without corruption | 371 MB | 371 MB |
| read and written by the repair of that bit | 371 MB, 35 KB | 697 MB, 217 KB |
| read by the next repair | 371 MB | 527 MB |

Both servers had equal parts here. Where they differ, the substitute is a copy of the whole upload.

Leaving lost heads to a fetch first looked safe: the tests of repair, tracking and the commands passed, and so did 1,500 schedules. But a
fetch stops pushing a head back once a lazy clone lacks some of its objects, while `repair` must try again after another clone has
restored the parent. A new test showed the second `repair` exit 0 without the saved commit:
`TestRepeatedRepairInALazyCloneRestoresItsCommitAfterTheParent`. A stale server accepts no push, so `restoreHeads` was needed in any
case. Within the repair, the four places that built ref updates now share `refPlan`.

## A search by coverage

The aim was 2,000 lines fewer in the protocol packages. **It was missed:** they had 20,600 lines in 0.2, and have 27,000.
Statement coverage was measured for 2,000 schedules, and for the directed tests and those packages' own tests.

| package | blocks | reached by the schedules | also counting the tests |
|---|---|---|---|
| `repair` | 1,374 | 1,193 | 1,287 |
| `remote` | 1,427 | 1,295 | 1,365 |
| `remote/download` | 895 | 786 | 835 |
| `remote/upload` | 849 | 802 | 826 |
| `push` | 517 | 501 | 509 |
| `mirror` | 291 | 243 | 276 |

So 95% of these blocks run, including every way to restore an object or a head in the table above. Most of the others return
an error. These mechanisms never ran. They were judged by reading, since disabling code that never runs shows nothing.

| mechanism | decision |
|---|---|
| A phase that started a postponed epoch once the other server was back in service | Deleted. No phase between the postponement and this one returns a server to service. The case now gets a warning. |
| Replicating from offset 0 if a plan exceeds 50,000 slices | Stays: it bounds the memory after a wrong cursor. |
| Looking up the parents to which an upload has no link | Stays: repairs by 0.1 stored such uploads. |
| Scanning the record for a gap in the slice index | Stays: I7b needs it. |
| The limits of the metadata cache, of the list of missing commits, and of a graph batch | Stay: they bound memory at sizes that these tests do not reach. |

## One verified read

Seven loops read a range again after a failed check, two or three times, and they disagreed:

- The commits of a slice were not read again, so one corrupt reply kept them out of the slice index for good.
- Only the scrub rejected a table whose entries did not add up to the length of its extent.
- The slice index recognized a read error by a counter that all concurrent reads shared.

`remote.VerifiedRead` replaces them. It saved no lines, since the shared code is as long as the loops were. The length record, and
the samples that a push pipelines behind its entry, keep their own second read.

## Scheduling maintenance

These were not disabled again, as each has a measured gain.

| mechanism | gain | decision |
|---|---|---|
| Sizing index work by the link | Ten slow clients upload 0.07 instead of 70 MB, together with the lease ([maintenance-scheduling.md](maintenance-scheduling.md)). | stays |
| Counting missed steps | If every detached step is killed, an empty fetch reads 17 instead of 89 KB, together with the clone's own count (the same entry). | stays |
| Running only some steps during a burst | With 3,000 pushers, a p99 of 24.5 instead of 26.0 s in one run ([push-storm.md](push-storm.md)). | stays |

## The start of a process

Each variant ran `bkv get` 400 times, in random order with the others, on a heavily loaded machine. The figures are the changes of
the median CPU time, which was 5.6 to 7.3 ms, in three such runs.

| variant | change | decision |
|---|---|---|
| a second copy of the same binary, as a control | +1.8, +1.7, -1.3% | |
| without the Makefile's copy of the binary | +29, +29, +28% | stays |
| with the whole command tree | +7, +20, +17% | the partial tree stays |
| without `updatemaxprocs=0` | -0.2, +3.8, +2.7% | deleted: within the noise |

## Benchmarks and unused code

`bkv-bench local` and `codec` stay. They measure the published times and memory of whole processes, and the bytes beside git's, which
`testing.B` cannot. `deadcode` found no unreachable function outside the public API and the test fixtures.

## Rate estimates and the early progress total

The four rate estimates now use `transport.EstimateRate`. They keep their own samples, which measure different things: a part with its
proof, one segment of a shared connection, a download in progress, and a probe.

`send_progress.go` stays. Without it, the total is only what the upload has collected so far. A push of 47.7 MiB showed "72% of 9.0 MiB"
when it had sent 13%, and 90 to 93% throughout its second half.

## The size of the source after format 3

The aim was no more non-test Go lines than the 116,196 of release 0.4, and no type with over 100 methods, counting embedded ones. **The first was missed by about 7,500 lines,** and by 9,500 once the key index and further fixes had followed.
Format 3 replaced about 37,000 lines by 34,000, including 3,900 for the upgrade. The rest of the growth is features: the ancestry index, the lab service, and new commands.

| search | result |
|---|---|
| `deadcode`, and identifiers that only tests use | No function of the product. Only the fixtures of tests. |
| Fields that no code sets, and parameters that are always zero | The segments of a tree walk and the callback of an index lookup, which only format 2 had used. Deleted. |
| Six equal lines, apart from imports | 5 pairs, the largest being the public options beside their internal copies. Aliases would remove the fields from the documentation of the API, so they stay. |
| Blocks with the same syntax tree and calls | 19 groups of at most 9 lines. `failure.Ignore` replaces ten copies, and two fixtures share one adapter from requests to a transport. |
| Workloads that no target or current figure needs | `bytes`, `lazy`, `transfer` and `resume`, and the `--format` flags. Deleted; release 0.4 has them. `pull` stays for G6. |
| The subcommands of `bkv-bench` | One list and one generic constructor replace ten files. |
| `storm --mix` and `--table-rules` | They stay. No figure needs their 170 lines, but they check deltas and table merges under load and faults. |

Together these removed 1,130 lines. The guess that layers of delegation lie between the root package, `backend` and `protocol` was wrong: `backend` is interfaces and their
documentation, and `protocol` has 150 lines. Only the removal of a feature would close the gap.

No type declared over 95 methods, but 23 had up to 209 through embedding. Their parts became named fields, by a rewrite of each selector from the type checker's path, so no call changed its target.
That makes each call say which part it uses, but removes no method. Before a field of `lazy.Store` got a name, each type assertion to an interface was listed, since a lost method would make one fail silently.
Only that of `Flush` concerned the type, which therefore still embeds `backend.Store`.

## A second search for the 9,600 lines

The count is `git ls-files '*.go' | grep -v _test.go | xargs cat | wc -l`, which gives 116,196 for release 0.4 and 125,814 for 736e0da6. **This search removed 392 lines, so the aim stays missed.**
Fixes and features of the same day added more than that.

| trial | result | lines |
|---|---|---|
| Shapes of `bkv-bench merge` without a figure | `prefixed`, `criss-cross` and `labs` are deleted, and with them the replay of arbitrary histories in two programs. A last run showed [no regression](local-figures.md). `BenchmarkDailyMerge` and `bkv-bench daily` measure such merges. | -199 |
| Columns of `bkv-bench codec` without a figure | The pieces, the zstd columns and the medians are deleted. It pushes to a directory, so `StartRemote` went too. With 0.4 it gives the published 0.45. Its decoding speed now includes the blobs that are not columnar. | -160 |
| Helpers that exist twice; loops that are `sliceutil.Map` | The command line had its own classified error and sleep. A loop saves three lines, and its import costs one. | -33 |
| `rules.mapSlice`, which equals `sliceutil.Map` | Reverted: the imports took more lines than the function. The same change in `tree` saved 9 lines on its hot paths, and was reverted too. | 0 |
| `deadcode ./cmd/...` | Four functions: two for macOS and BSD, and two for fixtures. | 0 |
| Functions, types and interface methods that no product code uses, by the type checker | The others are the fault injection of `vfs.Memory`, and a few accessors, all for tests in other packages. | 0 |
| Fields that are never set or never read | 226. By their names and declarations, nearly all are decoded from JSON, converted from a public struct, or parts of map keys. The rest are thresholds that tests lower, and padding of a stored record. | 0 |
| `duplicates`; `dupl` at 60 tokens; functions with equal tokens apart from names | Found no repeated logic above 8 lines. `duplicates` reports the public structs beside their internal copies, and imports. | 0 |
| Statement coverage of `rules` | Its own tests and the root's leave out only limits, messages, and what `blame`, `diff` and `merge` call. No mechanism is unused. | 0 |
| Formats 1 and 2 outside `upgrade` | What is left opens the clones and directory records of earlier releases, or refuses their remotes. The upgrade promises both. | 0 |
| Reading `backend`, the shared code of `bench`, the fixtures, `tree`, most of the root and `cli`, and half of `upgrade` | No layer without a job, and no plumbing that a dependency has. | 0 |

What remains beyond 0.4, at 736e0da6:

| part | lines | why it stays |
|---|---|---|
| `upgrade`, with its decoders | 3,987 | It can go with the first release that no longer converts format 2. That is the only large deletion without the loss of a feature. |
| `ancestry`, `keyindex` | 1,754 | A lazy merge or `log --key` would download the whole history. |
| the growth of `cli`; `labservice`, `gc`, `segment` | 1,577; 1,489 | New commands, the watcher's jobs, `gc` and append-only files. |
| the growth of `merge` and `filetree` | 1,276; 744 | Fixes of wrong merges and of lost writes, and markers. |

These add up to about 10,800 lines, which is more than the gap. About 17,300 of the lines serve only tests and measurements: the workloads, the history checker, the fixtures and the test runner.
Moving those to test files or another module would meet the figure, and remove nothing.

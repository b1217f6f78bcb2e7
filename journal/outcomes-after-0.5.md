# The outcome of each bug after release 0.5

This round of fixes began at 9dcd9345, release 0.5, of which an independent check had listed 214 bugs. This note gives their state at 2d354195, then that of the bugs found meanwhile, and the promises that changed.
The outcomes are model-labelled, from the notes in [bugs/0.5/](bugs/0.5/), the [known issues](../docs/known-issues.md) and the commits. Each test that those name was checked to exist, and was not run again for this note.

## The 214 bugs of release 0.5

| outcome | count | ids |
|---|---|---|
| fixed, with a test | 148 | [below](#fixed-with-a-test) |
| narrowed | 31 | CN6, CO9, GU4, HI1, ME8, ME9, N11, N14, N15, N16, N18, N21, N22, N24, N36, N39, N40, N41, N46, N47, N48, N52, N76, N77, N84, N86, OU3, OU10, OU12, SL5, WL1 |
| tried and failed | 8 | N10, N13, N17, N25, N35, N42, N43, N57 |
| examined, with no fix built | 3 | N34, N38, N75 |
| shown impossible in this round | 1 | N26 |
| shown impossible before this round | 3 | N59, N62, N65 |
| closed without a test of the fix | 4 | N37, N91, US12, WL4 |
| not reached | 16 | N19, N29, N30, N73, N74, N78, N79, N80, N81, N82, N83, N87, N88, N89, N90, N92 |

### Narrowed

A part is fixed, and a part remains.

| id | the bug | what remains |
|---|---|---|
| [CN6](bugs/0.5/CN6-passing-fault-stops-imports.md) | A passing fault stopped imports until a person acted | That is fixed, but the marker now stays valid if another clone imports during a read-only period, so a reverted edit can be repeated. No fix of that was built. |
| [CO9](bugs/0.5/CO9-resolved-sync-never-ends.md) | `sync --resolve` never ended beside a faster writer | It exits 3 if each round takes over 30 s. |
| [GU4](bugs/0.5/GU4-tag-hides-revision.md) | A tag hid a hash prefix or a remote branch | A name of 4 to 6 digits still selects the ref. Below 12 digits, a lazy clone checks only the commits that it has. |
| [HI1](bugs/0.5/HI1-finding-never-ends.md) | A read-only clone never used a healed server again | A finding that release 0.5 has stored lasts until the next epoch. |
| [ME8](bugs/0.5/ME3-ME8-reordered-records.md) | The deletion of a record that merges had reordered was a conflict | It can still conflict in a merge of bases. |
| [ME9](bugs/0.5/ME9-N39-daily-merges-read-the-history.md) | Daily merges of equal writes read the whole history | The first such merge of a clone still does. |
| [N11](bugs/0.5/N11-N16-lazy-log-omits-a-commit.md) | A lazy log omitted a merge that bkv had not made | A merge that imitates the record of bkv, or that release 0.5 has indexed. Three further fixes were built, and cost too much. The last was a rebuild of the key indexes at the upgrade. |
| [N14](bugs/0.5/N12-N14-dates-are-too-early.md) | Two wrong clocks misdated a push | Fewer than two other labs confirm the clock, or the wrong lab pushes to the same branch. Two further fixes failed. |
| [N15](bugs/0.5/N15-split-append-looks-lost.md) | A reader of one server took a split append for a loss | A remote without marks, if the witness is of release 0.5 or of a push that has not read its entry. |
| [N16](bugs/0.5/N11-N16-lazy-log-omits-a-commit.md) | A wrong entry of the key index changed a lazy log | A forgery on every server that answers, or a wrong run of release 0.5 on the only one. One further fix left the omissions, and that rebuild was not kept. |
| [N18](bugs/0.5/N17-N18-order-of-merges.md) | Under `log`, one of two moves of a record was dropped | `import`, `revert` and `cherry-pick`, which read no history. No fix of those was built. |
| [N21](bugs/0.5/N21-commits-are-lost-with-their-table.md) | Intact commits were lost with the table of their slice | A commit whose hash is in none of the remaining bytes. |
| [N22](bugs/0.5/N22-unsafe-server-is-not-tested-again.md) | Storage whose appends had become unsafe was not tested again | A move behind OpenSSH without an admission. Three prototypes failed or cost a round trip. |
| [N24](bugs/0.5/N24-N25-unrenamed-copies.md) | The original of a moved or copied server still saved pushes | A move now retires its source. A file copy that keeps the name of its store directory remains: its fix was undone after four faults. |
| [N36](bugs/0.5/N36-several-lost-commits-of-a-push.md) | A lab could not sync across several lost commits | A push that had a merge, or has lost its table. |
| [N39](bugs/0.5/ME9-N39-daily-merges-read-the-history.md) | Merges beside labs that never pull read the whole history | Logs, keys without a rule, conflicts, and about the first 20 days. |
| [N40](bugs/0.5/N40-indexes-that-stop-growing.md) | A single server had no indexes, nor had a remote with a lost commit | The second case. No fix was built. |
| [N41](bugs/0.5/GU1-large-push-exhausts-another-watcher.md) | A watcher took 127 MiB; costs of a freezing server, an idle watcher and lazy logs | The memory is fixed, and `log --prefix` is narrowed. The other costs remain. |
| [N46](bugs/0.5/N46-withdrawn-key-keeps-its-connections.md) | A withdrawn key kept its connections; `BKV_TOKEN` goes to every HTTPS or loopback URL by default | The key is fixed. The default of the token is unchanged. |
| [N47](bugs/bug-UG21-keys-of-a-lost-tree-node.md) | A key in a tree node whose loss was accepted cannot be written (UG21) | That write still exits 8, and no fix was built. It no longer stops the other files of a watcher. |
| [N48](bugs/bug-LIM12-replaced-head.md) | Healing did not merge a diverged, unsaved head (LIM12) | A merge above 64 MiB. |
| [N52](bugs/0.5/N52-saved-sync-exits-1.md) | A saved sync exited 1 for a later conflict of the servers | It still does after a concurrent local commit, or with several merge bases. Its message is true. |
| [N76, N77](large-remote-simulation.md) | The last fixes of 0.5 had no review, and too few schedules ran | [120,000 new schedules](final-check-after-0.5.md) ran at the end. No review of those fixes is recorded, nor a run of the planned 200,000 on one commit. |
| [N84](large-remote-simulation.md) | The simulation omitted much, and permitted any refusal during faults | A failure now needs a cause, and seeds reach the code of a large remote. It still has no real transports, lab service or upgrade. |
| [N86](bugs/0.5/seed-9000200000578-harmless-bit-rot.md) | The auditor rejected harmless bit rot; the merge model disagrees on three seeds | A record that fragments divide. The three seeds were not examined. |
| [OU3](bugs/0.5/OU3-failed-python-write-is-staged.md) | A failed Python write staged a truncated value | An unclosed pyarrow compressor, a `close` in another thread, and most writes behind an fsspec cache. Two wider fixes were undone, and [four prototypes](python-failed-writes.md) lost complete values. |
| [OU10](bugs/0.5/CN6-passing-fault-stops-imports.md) | A recreated directory stopped imports | A run that repeats the bytes of an earlier one conflicts. A restored copy without markers can replace a key, if no import has read its content. |
| [OU12](bugs/0.5/OU12-wrong-names-at-the-root.md) | fsspec gave wrong names at the root | `DirFileSystem` at the root, and DuckDB's overwrite of `:KEY`. One fix was undone, and one failed. |
| [SL5](bugs/0.5/SL5-verify-fills-tmpdir.md) | `verify` filled `TMPDIR` | It needs half as much, which still grows with the history. |
| [WL1](bugs/0.5/WL1-first-import-needs-the-history.md) | A lazy clone never imported a new directory on a long history | The import works, and downloads a tree path of each commit that the key index lacks. |

### Tried and failed

The bug is open after a prototype or an experiment.

| id | the bug | the attempt |
|---|---|---|
| [N10](bugs/bug-UF5-export-loses-racing-write.md) | On NTFS, `export` loses a file that is renamed to its path at that instant (UF5) | Renaming the old file away ended the loss, and left the path without a file in 14 of 129 schedules. The calls that only Windows has could not be tested. |
| [N13](bugs/0.5/N13-head-without-its-objects.md) | After a restore in place, a server accepts a head without its objects | Two barriers were built. Each slowed every push, and readers still reported a loss. |
| [N17](bugs/0.5/N17-N18-order-of-merges.md) | A deletion after two equal writes depends on the order of the merges | Two checks were built. Both made right merges conflict. |
| [N25](bugs/0.5/N24-N25-unrenamed-copies.md) | A used, unrenamed copy of one server passes its pushes to the real other one | A minimum generation was undone, since a pair then no longer healed a rollback. |
| [N35](bugs/0.5/N35-freed-values-after-a-rebuild.md) | After a rebuild from a copy, a lab that has freed newer values saves nothing | Two procedures were run with the existing commands, and each did other harm. No code was changed. |
| [N42](fleet-after-0.5.md) | Missed targets of speed | Healing, first pushes and `blame` are faster. The burst of 3,000 pushes is slower than in 0.5, and [targets](../docs/performance.md) are still missed. |
| [N43](bugs/0.5/OP9-append-only-job-is-disabled.md) | A stolen key can destroy a file before the append-only job protects it | The attribute on a directory, a restricted `sftp-server` and Landlock all failed. AppArmor could not be tested. |
| [N57](bugs/0.5/ME9-N35-N36-N39-N57-open.md) | Under `union`, two changes of an undeclared text conflict | A result that all declarations share does not exist, even for the simplest example. No code was changed. |

### Examined, with no fix built

The bug is open. Options were only judged, which is no attempt.

| id | the bug | the reasoning |
|---|---|---|
| [N34](fresh-stall-timeout.md#still-open) | A firewall that passes only handshakes holds a push for 151 s; with an old format, a command waits for a server that is down | A second reader named a fix for the first, which is untried. |
| [N38](bugs/0.5/N38-fragments-are-sent-again.md) | A killed push sends a fragmented slice again | Reading the fragments back would move as many bytes. |
| [N75](bugs/0.5/SL6-many-tags-take-quadratic-time.md) | Five costs are above those of release 0.4 | The 3,000 tags were measured: no change within format 3 reaches 0.4, and a saving of 44% was not built. The other four were not reached. |

### Shown impossible in this round

A second reader has [accepted the argument](fault-test-review.md#two-claims-that-no-fix-exists).

| id | the bug | the attempt |
|---|---|---|
| [N26](bugs/0.5/N26-exclusive-directory-repeats-a-reverted-edit.md) | An import of an `--exclusive` directory repeats an edit that another clone has imported and reverted | A search of the history after a pull was built. It helped only a full clone, and gave conflicts to users whose declaration was true. |

### Shown impossible before this round

A second reader [accepted each argument](known-issue-outcomes.md) before release 0.5.

| id | the bug | in this round |
|---|---|---|
| [N59](bugs/bug-UF5-export-loses-racing-write.md) | On NFS or SMB, or during a suspended `open`, `export` loses a racing write (UF5) | The attempt of N10 applies to it too. |
| [N62](bugs/bug-H1-delayed-push-dated-early.md) | An entry of release 0.1 to 0.3 that was over 10 minutes late is dated early (H1) | No attempt. |
| [N65](bugs/bug-KB15-truncate-after-restore.md) | A late truncate or delete cuts a saved push on a server that was restored without a rename (KB15) | No attempt. [A neighbouring case](bugs/0.5/seed-9000220000862-rollback-spans-a-restore.md) is fixed. |

### Closed without a test of the fix

| id | the bug | the evidence |
|---|---|---|
| [N37](bugs/0.5/N37-continuously-appended-file.md) | A file that is appended to without a pause was never imported | It does not reproduce, which a test shows. No code was changed. |
| [N91](bugs/0.5/N15-split-append-looks-lost.md) | One seed reported a lost entry on an intact server | It is taken for N15. Its trace was not replayed. |
| [US12](bugs/0.5/US12-going-back-omits-the-approval.md) | After the guide to going back, instruments kept the bad calibration | Only the guide has changed. |
| [WL4](bugs/0.5/WL4-finding-outlives-the-healing.md) | In one seed, a push after the recovery was partial | The trace shows the cause of HI1, whose fix has tests. The seed no longer replays. |

### Not reached

No commit or note of this round fixes or attempts these.

| id | the bug | state |
|---|---|---|
| N19 | `verify` reports neither a damaged `format` file nor a zeroed earlier entry | Tests that 0.5 already had show that it reports the entry. A damaged `format` still gives exit 0; clones work, and `maintain` rewrites it. |
| N29, N30 | Panics that were fixed before 0.5 have no directed test that fails without the fix | Unchanged. |
| N73 | The complete upload of a killed push stays until `remote gc`, or for good beside saved pushes | It has an expected failure now. |
| N74 | After a killed push, the dates of its branch are refused until the next push or maintenance | Unchanged. |
| [N78, N81](fault-test-review.md) | Several tests of requests, attempts and steps are looser than in 0.4 | The six that were named are unchanged. |
| [N79](promises-format-3.md) | Scripts outside the repository accept wrong exit codes | The bug that they hid, N54, is fixed, with a strict test. |
| [N80](format-3-seeds.md) | The simulation has exemptions that followed failing seeds | They remain, and [one was added](bugs/0.5/seed-7000210000696-late-side-file.md). |
| [N82, N83](fault-test-review.md) | Some fixes before 0.5 had no second reader, or only a replay as their test | Unchanged. |
| [N87](history-checker.md) | In one history, a watcher's head lacked a saved commit | The diagnosis blames the checker, whose rule is unchanged. |
| [N88](promises-format-3.md) | A paused `bkv agent` was once found dead | No diagnosis. |
| [N89](known-issue-outcomes.md) | Watchers under load once seemed not to save | No diagnosis. |
| [N90](format-3-simulation.md) | In one schedule, a lazy push searched for objects for an hour | No diagnosis. |
| [N92](format-3-simulation.md) | In one schedule, a lazy sync failed after `--accept-loss` | No diagnosis. |

### The arguments that no fix is possible

**A second reader has accepted an argument of this round for only one whole bug, N26.**

| ids | second reading |
|---|---|
| N59, N62, N65 | Accepted before release 0.5. |
| N14, N22, N43, N57 | Accepted for one case each: no other lab has pushed; a move while an append is in transit; a server without any protection; two entries with one name, and exchanged rows. The rest stays open, and the fix that the reader named was then tried, except AppArmor. |
| N11, N13, N16, OU12 | Not accepted. Each had a further attempt. For N11 and N16, a rebuild of the key indexes at the upgrade was built too. It would take 7 to 8 hours for 25 million commits, and was not kept. |
| N24, N25, N34 | Not accepted. The reader's fixes are untried: a stored host key for each member, a digest of the author's URLs in each entry, and evidence from other labs' pushes. Commit 49c109b8 has the first two. |
| N26 | [Accepted](fault-test-review.md#two-claims-that-no-fix-exists). |
| N18 | Not accepted, so it is an open bug. |
| N17, N35, and the later arguments for N24, N25 and N57 | None is recorded. The known issues list them as open bugs. |

### Fixed, with a test

Each note names the tests. The fixes that rest on [marks](marks.md) are complete only after `remote upgrade`, since a push of release 0.5 leaves none.

| ids | the bug |
|---|---|
| [CN1](bugs/0.5/CN1-unsynced-file-is-recorded.md) | after a power loss, the watcher pushed an empty file over the saved one |
| [CN2](bugs/0.5/CN2-export-deletes-other-files.md) | an export job deleted the instrument's files and another export's, and reverted edits |
| [CN3](bugs/0.5/WL1-first-import-needs-the-history.md) | a lazy clone never imported a renamed directory |
| [CN4](bugs/0.5/CN4-lazy-lab-commits-nothing-offline.md) | a lazy lab committed nothing during an outage |
| [CN5, US5](bugs/0.5/CN5-backlog-exceeds-the-disk.md) | a backlog above the free space saved nothing |
| [CN7, SL7](bugs/0.5/CN7-backlog-above-max-push-size.md) | a backlog above `max-push-size` is never saved |
| [CN8, CN9](bugs/0.5/CN8-long-lived-reader-keeps-old-sessions.md) | a long-lived lazy reader reported false corruption or a false outage |
| [CN10, OU2, US6, US8, US9](bugs/0.5/OU2-unsaved-files-are-called-saved.md) | files were never saved or reported, while `status` said `Saved` |
| [CN11](bugs/0.5/OU3-failed-python-write-is-staged.md) | a failed write through fsspec staged a truncated value |
| [CO1](bugs/0.5/CO1-failover-after-partial-pushes.md) | after a rolling reboot, pushes exit 8 and 6 |
| [CO2](bugs/0.5/CO2-full-server-cannot-be-freed.md) | a full server cannot be freed |
| [CO3](bugs/0.5/CO3-early-upload-ignores-min-free-space.md) | pushes of 1 to 4 MiB ignore `min-free-space` |
| [CO4](bugs/0.5/CO4-record-read-is-not-resumed.md) | a long read of a record does not resume |
| [CO5](bugs/0.5/CO5-fences-enlarge-pulls.md) | each `remote gc` enlarges every later pull |
| [CO6](bugs/0.5/CO6-maintenance-frees-no-full-disk.md) | `maintain` frees nothing on a full disk |
| [CO7](bugs/0.5/CO7-full-server-refuses-reads.md) | a full server that has missed a snapshot serves no read |
| [CO8, CO11](bugs/0.5/CO8-limits-count-the-wrong-bytes.md) | `min-free-space` and `max-push-size` count the wrong bytes |
| [CO10, GU8, HI5](bugs/0.5/CO10-HI5-GU8-names-as-patterns.md) | a branch name acted as a pattern |
| [CO12](bugs/0.5/CO12-repeated-push-advises-a-revert.md) | a repeated `push HEAD:main` exits 3 |
| [CO13, FL6](bugs/0.5/CO13-push-outlasts-the-retry-timeout.md) | a push to silent servers outlasts the retry timeout |
| [CO14](bugs/0.5/CO14-exit-3-on-a-split-branch.md) | a repeated push to a split branch exits 3 |
| [DV1, LG1](bugs/0.5/DV1-lost-push-is-collected.md) | a record that one server has lost is never healed |
| [DV2, DV3, HI3, HI4, N5, N6](bugs/0.5/DV2-repair-ends-the-report-of-a-lost-push.md) | a new epoch ends the report of a lost push |
| [DV4, N3](bugs/0.5/N3-move-lands-after-the-return.md) | a healer's move landed after the return to service. The fix needs both healers to have this release |
| [DV5](bugs/0.5/DV5-standby-that-answered-is-closed.md) | a standby that had answered slowly was closed |
| [DV6](bugs/0.5/DV6-lost-record-hashes-both-stores.md) | one record that both servers have lost stops every lab until both stores are hashed |
| [FL1, SL3](bugs/0.5/FL1-labs-never-fill-a-server.md) | the labs do not fill an empty server |
| [FL2, FL4](bugs/0.5/FL2-maintenance-logins.md) | every watcher logs in for maintenance, and a repair does not exit |
| [FL3, OU6](bugs/0.5/FL3-sshd-settings.md) | with the documented settings, sshd kept dead connections or accepted none |
| [FL5](bugs/0.5/FL5-slow-phase-delays-detection.md) | after one slow push, a black hole cost seconds |
| [FL7, GU1, SL4](bugs/0.5/GU1-large-push-exhausts-another-watcher.md) | one lab's push decided the memory of every other machine's maintenance |
| [FL8](bugs/0.5/FL8-snapshots-read-at-different-times.md) | an intact server is said to have lost data |
| [GU2](bugs/0.5/GU2-segment-key-stops-exports.md) | one unreadable value stopped the export of every other key |
| [GU3](bugs/0.5/GU3-fsspec-get-overwrites-a-clone.md) | fsspec's `get` overwrites a clone |
| [GU5](bugs/0.5/GU5-monitoring-uses-a-labs-clock.md) | monitoring reported one lab's wrong clock |
| [GU6](bugs/0.5/GU6a-blame-lists-every-cell.md) | `blame` of one cell, and [indexing](bugs/0.5/GU1-large-push-exhausts-another-watcher.md), exhausted memory |
| [GU7](bugs/0.5/GU7-rules-file-stalls-merges.md) | a wrong rules file stalled merges |
| [GU9, OU14](bugs/0.5/GU9-new-directories.md) | new directories were world-readable, or unsynced |
| [GU10](bugs/0.5/GU10-unquoted-advice.md) | pasted advice ran a branch name |
| [HI2](bugs/0.5/HI2-pushes-starve-a-salvage.md) | pushes restart a repair for as long as they continue |
| [HI6](bugs/0.5/HI6-refusal-of-a-failed-server.md) | a branch push fails as a "new tag" |
| [HI7](bugs/0.5/HI7-partial-fetch-advises-a-new-clone.md) | a partial `fetch --tags` advises a new clone |
| [LG2, LG3](bugs/0.5/LG3-seeding-is-inferred.md) | whether a directory was seeded is inferred from its entries |
| [LG4](bugs/0.5/LG4-indexer-suspends-the-scrub.md) | a rebuild of the indexes suspends the scrub |
| [LG5](bugs/0.5/LG5-zeroed-upload-forces-a-hash.md) | a zeroed sector in an unsaved upload makes each return hash the whole store |
| [LG6, WL3](bugs/0.5/LG6-quick-verification-does-not-look.md) | `verify --quick` misses lost packs, and reports a completed push as missing |
| [LG7](bugs/0.5/LG7-inline-step-blocks-a-push.md) | a short step holds a push for minutes |
| [LG8, LG9](bugs/0.5/LG8-findings-outlive-their-cause.md) | on a large remote, a report of corruption outlives its cause |
| [LG10](bugs/0.5/LG10-collection-never-frees-a-copied-upload.md) | a nightly `remote gc` never frees an upload that the scrub copies |
| [LG11](bugs/0.5/LG11-server-stays-behind.md) | a server stays `behind` if it lacks a pack directory |
| [ME1, ME6](bugs/0.5/ME1-ME6-TL1-revert-in-rounds.md) | `revert --author` kept a reverted cell, or rejected its own resolve file |
| [ME2](bugs/0.5/ME2-TL10-several-merge-bases.md) | a lab's part was wrong or refused with several merge bases |
| [ME3](bugs/0.5/ME3-ME8-reordered-records.md) | `blame` named a merge for a record that merges had reordered |
| [ME4](bugs/0.5/ME4-restored-value-keeps-conflict-id.md) | an outdated resolve file overwrote a restored value |
| [ME5](bugs/0.5/ME5-range-by-hash.md) | `revert A..HASH` undid another lab's commit |
| [ME7](bugs/0.5/ME7-respelled-numbers.md) | respelled numbers made a whole table conflict |
| [ME10, US15](bugs/0.5/ME10-conflict-describes-a-manifest.md) | the conflict of an append-only file described its manifest |
| [ME11](bugs/0.5/ME11-csv-formula-after-separator.md) | CSV text became a formula after `;` |
| [N1](bugs/0.5/N1-expired-upload-is-trusted.md) | a push exits 0 on an expired upload that one server lacks |
| [N2](bugs/0.5/N2-repeated-tag-push-reads-nothing.md) | a repeated push of a tag exits 0 with one copy |
| [N4](bugs/0.5/N4-return-counts-a-late-append.md) | a server returns to service with an unsynced copy |
| [N7](bugs/0.5/N7-status-trusts-a-provisional-entry.md) | `remote status` says `ok` before an entry is durable |
| [N8](bugs/0.5/N8-gc-frees-values-of-a-provisional-entry.md) | `gc` frees the values of a killed push |
| [N9](bugs/0.5/N9-lazy-repair-discards-a-value.md) | a lazy repair discards an unsaved value |
| [N12](bugs/0.5/N12-N14-dates-are-too-early.md) | a date gave a head up to 3 s early, not 2 s. Entries of release 0.5 keep that error |
| [N20](bugs/0.5/N20-scrub-trusts-an-unsynced-side-file.md) | a power loss brought bit rot back after the scrub |
| [N27](bugs/0.5/N27-fetch-omits-a-killed-push.md) | a fetch of all branches omitted the head of a killed push |
| [N28](bugs/0.5/N28-watcher-dies-of-sigpipe.md) | a watcher died when the reader of its log had ended |
| [N32](bugs/0.5/N32-full-repair-needs-one-run.md) | a full repair exited 0 only if one process lasted a whole pass. The fix is `--resume` |
| [N33](bugs/0.5/N33-sync-copies-the-whole-backlog.md) | a sync copied its branch's whole backlog before it exited |
| [N49](bugs/0.5/N49-bit-rot-before-a-saved-upload.md) | steps left bit rot in an unsaved upload, so `verify` exited 8 |
| [N50](bugs/0.5/N50-lazy-sync-after-a-collection.md) | a lazy sync exits 8 after a killed push is collected |
| [N51](bugs/0.5/N51-collection-reports-false-corruption.md) | `remote gc` exits 8 without a loss |
| [N53](bugs/0.5/N53-saved-head-is-listed-as-broken.md) | `verify` reports a saved head whose slice was listed as broken |
| [N54](bugs/0.5/N54-exit-codes-of-a-full-disk.md) | a full disk exits 6 or 8 instead of 1 |
| [N55, OP10, OP11](bugs/0.5/OP10-admission-infers-too-much.md) | a repeated or mistaken admission could not be undone |
| [N56, OP2](bugs/0.5/OP2-old-servers-accept-pushes.md) | after a move, the old servers accepted pushes |
| [OP1](bugs/0.5/OP1-admission-writes-old-snapshot.md) | an admission wrote the clone's old snapshot |
| [OP3, OP4](bugs/0.5/OP3-copy-lacks-a-saved-ref.md) | a copy silently lacks a saved tag or head |
| [OP5, US2](bugs/0.5/OP5-backup-is-overwritten.md) | a repeated backup overwrote the earlier one |
| [OP6, OP16](bugs/0.5/OP6-clone-refuses-a-successor.md) | some clones refused the successor of their remote |
| [OP7, US3](bugs/0.5/OP7-copy-cannot-heal-its-destination.md) | `remote copy` wrote to no destination that was out of service |
| [OP8, US4](bugs/0.5/OP8-copy-omits-accepted-losses.md) | copying back after an accepted loss exited 0 without the values |
| [OP9](bugs/0.5/OP9-append-only-job-is-disabled.md) | one `mkdir` by any key disabled the append-only job |
| [OP12](bugs/0.5/OP12-old-files-are-deleted-early.md) | `--delete-old-files` deletes the last copy of converted pushes |
| [OP13, US14](bugs/0.5/OP13-copy-inherits-settings.md) | a copy took the first value of each setting, and swapped arguments marked the live pair |
| [OP14](bugs/0.5/OP14-maintain-ignores-a-rejection.md) | `maintain` exited 0 although a server had rejected its credential |
| [OP15, OU7, US10](bugs/0.5/OP15-alerts-miss-absent-series.md) | no alert fired for a series that was absent |
| [OU1](bugs/0.5/OU1-renumbered-logs-are-never-imported.md) | logs that were renumbered more often than `min-age` were never imported |
| [OU4](bugs/0.5/OU4-pickled-file-system-reads-another-clone.md) | a pickled file system reads another clone |
| [OU5, US11](bugs/0.5/OU5-failing-import-is-healthy.md) | a failing import was reported as healthy |
| [OU8](bugs/0.5/OU8-idle-python-blocks-gc.md) | an idle Python process blocks `gc` |
| [OU9](bugs/0.5/OU9-fork-during-a-prefetch.md) | a fork during a prefetch deadlocks |
| [OU11](bugs/0.5/OU11-brackets-make-a-directory.md) | a name with brackets makes the destination a directory |
| [OU13](bugs/0.5/OU13-open-file-cannot-be-pickled.md) | an open file cannot be pickled or block-cached |
| [PT1](bugs/0.5/PT1-push-ignores-short-pack.md) | a push ignores that its own pack is short |
| [SL1](bugs/0.5/SL1-frequent-term-rewrites-the-key-index.md) | a frequent term made maintenance rewrite the key index, and then stopped it |
| [SL2](bugs/0.5/SL2-indexing-rereads-its-input.md) | indexing read its input many times |
| [SL6](bugs/0.5/SL6-many-tags-take-quadratic-time.md) | tens of thousands of tags took quadratic time |
| [US1](bugs/0.5/US1-restore-changes-every-owner.md) | in a new shell, the restore ran `chown -R bkv /*` |
| [US7](bugs/0.5/US7-reset-needs-the-network.md) | a lab that follows `approved` could not drop a commit during an outage |
| [US13](bugs/0.5/US13-advice-of-a-refused-push.md) | the advice of a refused `push main:approved` does not help |
| [US16](bugs/0.5/US16-advice-for-an-edited-export-fails.md) | the advice for an edited export did not work |
| [US17](bugs/0.5/US17-import-follows-a-switch.md) | after `switch approved`, the watcher published the lab's files there |
| [US18](bugs/0.5/US18-config-edit-is-ignored.md) | a new `exclude` had no effect until a restart |
| [US19](bugs/0.5/US19-recreated-log-replaces-saved-lines.md) | a deleted log that was created again replaced its saved lines |
| [WL2](bugs/0.5/WL2-resumed-clone-starts-again.md) | a killed clone downloaded the parts of an upload again |

## The bugs found during the round

[bugs/0.5/](bugs/0.5/) has 363 notes, of which 133 are about the bugs above. The other 230 are counted here. A note can cover several finds, and many of those were regressions of this round's own fixes.
The counts omit the twelve open bugs that [the final check](final-check-after-0.5.md) found afterwards, the fixed ZH1 and ZH4, and the open [ZH2 and ZH3](../docs/known-issues.md).
TL1, TL3, TL6 (b) and TL10 share a note with a bug above, and are fixed.

| outcome | notes |
|---|---|
| fixed, with a test | 169 |
| fixed, with a test, and with a remainder that is no bug | 2 |
| fixed, in part without a test: [seed 7000103001105](bugs/0.5/seed-6000103000113-fence-receipt.md) has only its seed | 1 |
| open or narrowed, and among the known issues | 49 |
| a fault of a test or checker, corrected: [RW6](bugs/0.5/RW6-listing-hides-faults-of-the-feeds.md), [a returning server](bugs/0.5/checker-misses-a-returning-server.md), [the reflog](bugs/0.5/seed-6000200000125-reflog-of-one-server.md), [a late side file](bugs/0.5/seed-7000210000696-late-side-file.md), [harmless bit rot](bugs/0.5/seed-9000200000578-harmless-bit-rot.md), [an announced merge](bugs/0.5/seed-230002465-announced-merge-after-a-conflict.md), [replays](bugs/0.5/replay-depends-on-earlier-scheduling.md), [a lost tag](bugs/0.5/test-of-a-lost-tag-races-a-step.md) | 8 |
| [no bug](bugs/0.5/take-resolutions-and-a-testers-model.md) | 1 |

### Still open

Most of these notes record a fix, and the row is what that has left. The last column is about that remainder. *Untested* means that no expected failure shows it.

| note | what remains | kind | was a fix attempted? |
|---|---|---|---|
| [PY1, YL3, YP3, YP4](bugs/0.5/PY1-YL3-writes-behind-a-cache.md) | Behind an fsspec cache, a failed write is staged, or an unclosed one is dropped | wrong result | Yes. It was undone after two rounds of regressions. |
| [RA6](bugs/0.5/RA2-RA5-successful-python-writes-are-lost.md) | DuckDB's failed, compressed `COPY` to several files is staged | wrong result | Yes. A delay and an undo of the staging each lost complete values. |
| [RA7](bugs/0.5/RA7-discarded-python-write-exits-0.md) | A pool hides the loss of a file that its worker holds unclosed | loss | Yes. Three fixes left this case. |
| [OU3, ZG6](bugs/0.5/python-calls-that-miss-an-unstaged-file.md) | A failed write that another thread closes is staged. Exclusive creations in a transaction take quadratic time | wrong result | Yes. Two prototypes discarded complete values. The time is a fifth. |
| [ZG3, ZH2, ZH3](bugs/0.5/ZG3-revert-of-positional-rows.md) | `revert --author` keeps a positional row that another author has edited. The fix has added a false conflict and a cost | wrong result | Yes. Four checks were compared, and 2 of 209 wrong results remain. |
| [ZO14](bugs/0.5/ZO14-copy-overlooks-its-lost-record.md) | Between two passes, `remote copy` exits 0 without a ref that the copy has lost | wrong result | Yes. A check of every mark made each run grow with the refs. |
| [ZO7](bugs/0.5/ZO7-repeated-admission-marks-no-server.md) | A repeated admission marks no server that its clone has never stored | wrong result | No. |
| [YO4](bugs/0.5/YO4-replaced-server-gets-no-notice.md) | A replaced server whose unrecorded URL is silent gets no notice | wrong result | Only a warning, which was undone. |
| [YS5](bugs/0.5/YC1-scrub-forgets-its-lost-slices.md) | `remote gc` in another clone deletes the last copy of a value that `verify` has found corrupt | loss | No. |
| [ZC7](bugs/0.5/ZC7-collection-overlooks-its-clones-finding.md) | So does that clone, if later findings have displaced that one on every server | loss | No. |
| [TS15](bugs/0.5/TS15-long-write-is-never-saved.md) | One direct write below 1 MiB/s, by a process that the watcher cannot see, is saved incomplete | loss | No. Reading each file for an hour was judged too costly. |
| [XO10](bugs/0.5/XO10-backup-of-a-stale-server.md) | Bit rot in the last entry of `state` misleads the backup's check | wrong result | No. |
| [ZO10](bugs/0.5/ZO10-newer-copy-gives-a-lost-head-for-a-date.md) | A copy gives a lost head for a date, if it has that from an incomplete run | wrong result | No. |
| [quick repair](bugs/0.5/quick-repair-misses-a-pack-of-a-single-server.md) | It exits 0 if both servers of a pair lack a pack | wrong result | No. |
| [seed 9000210001623](bugs/0.5/seed-9000210001623-resent-commit-gets-its-descendant.md) | An accepted loss records a wrong parent for a resent commit, if that closes no cycle | wrong result | No. |
| [seed 8000052000174](bugs/0.5/seed-8000052000174-cache-outlives-a-rollback.md) | A cached head outlives a rollback to the second of a listing | wrong result | No. An exact check was judged too costly. |
| [RO5](bugs/0.5/RO5-admission-prefers-an-abandoned-generation.md) | A very wrong clock selects the other settings after two restores | wrong result, untested | No. |
| [ZL6](bugs/0.5/ZL6-recreated-directory-gets-the-marker.md) | An import overwrites another clone's marker, if the directory is replaced at that instant | wrong result, untested | No. |
| [XH3](bugs/0.5/XH3-deleted-buckets-end-a-lost-head.md) | Two repairs of release 0.5 drop each other's lost heads | wrong result, untested | No. It is in that release. |
| [YO3, YR3](bugs/0.5/YO3-unfinished-rebuild-serves-new-clones.md) | A clone of release 0.5 reads an unfinished rebuild. A rebuild refuses a copy whose runs have all met a split | wrong result, untested; refusal | No. |
| [dates of a split](bugs/0.5/replaced-server-hides-a-split-from-the-dates.md) | `BRANCH@{DATE}` gives an unsaved head after some splits and a replacement | wrong result | Yes. Four fixes narrowed it. The one complete rule was not built. |
| [seed 200000106](bugs/0.5/seed-200000106-server-confirms-itself.md) | A fast server misdates a push within 2 s of a slow lab's (part of N14) | wrong result | Yes, for the other dates. A fix for the rest was rejected for its cost. |
| [RA7](bugs/0.5/RA7-handled-failure-of-open-files-exits-1.md) | A program that leaves its file unclosed fails, also after a handled failure | refusal | Yes. An inference was undone after six faults. |
| [RA9](bugs/0.5/RA9-revert-of-concurrent-branches.md) | `revert --author` conflicts needlessly in 2 of 8,000 seeds | refusal | Yes. Three fixes narrowed it. |
| [RL5](bugs/0.5/RL5-copy-of-a-lost-log-blocks-syncs.md) | The copy of a recreated log blocks syncs after a later loss | refusal | Yes. The second fix was undone after two worse faults. |
| [YL9](bugs/0.5/YL5-YL9-wrong-python-values.md) | DuckDB's compressed `COPY` fails a transaction | refusal | Yes. It was undone, since it staged failed writes. |
| [seed 130600092](bugs/0.5/seed-130600092-concurrent-collections.md) | `remote gc` exits 6 beside about 25 other collections | refusal | Yes. Five others sufficed before. A lease is untried. |
| [read outage](bugs/0.5/read-outage-flags-a-server.md) | A command reports a loss while a disk fails every read | false alarm | The server now stays in service. No fix of the report was built. |
| [seed 7000160002232](bugs/0.5/seed-7000160002232-split-receipt-looks-lost.md) | A witness of release 0.5 behind torn appends looks like a loss (part of N15) | false alarm | The writer is fixed. No fix of the reader was built. |
| [seed 9000104000189](bugs/0.5/seed-9000104000189-finding-of-an-unreached-slice.md) | `status` says `Not saved` for many syncs after it has read a corrupt, unsaved slice | false alarm | Yes. It now ends, but slowly. |
| [seed 7000106001005](bugs/0.5/seed-7000106001005-old-unsaved-move.md) | A server returns to service with an old, unsaved move whose slice is lost | invariant I5 | No. Six options were judged. |
| [seed 7000260005427](bugs/0.5/seed-7000260005427-second-loss-breaks-an-unsaved-head.md) | A server returns with an unsaved head that a second loss has broken | invariant I5 | Yes. The check had no time limit. |
| [seed 8000102000645](bugs/0.5/seed-8000102000645-loss-behind-the-comparison.md) | In a large store, a file that is shortened during a return to service is left to the scrub | invariant I5, untested | No. |
| [seed 9700260000715](bugs/0.5/seed-9700260000715-lazy-switch-to-a-lost-head.md) | A lazy `switch` to a lost, unsaved head reports corruption | false alarm | No. |
| [ZC4](bugs/0.5/ZC4-ZC6-catch-up-omits-a-push-that-restores-a-value.md) | `remote copy` exits 8 for a corrupt slice that only repeats objects. That is a regression of its fix | false alarm | No. |
| [seed 9000230002037](bugs/0.5/seed-9000230002037-lazy-merge-of-a-broken-partial-push.md) | A read-only lazy clone cannot merge a broken partial push before a maintenance step | refusal, untested | No. |
| [deleted file](bugs/0.5/deleted-export-file-returns-late.md) | An export restores it only after 100 times the duration of its last comparison | delay | No. |
| [XO7](bugs/0.5/XO7-lazy-clone-gives-up-a-branch.md) | A plain `sync` leaves the lost head of another branch to a `fetch` or `repair` | delay, untested | No. |
| [ZG7](bugs/0.5/ZG1-ZG5-regressions-of-ZL7-and-ZL8.md) | `revert --author` of a repeated edit compares every later version | cost | Yes, for the other keys. |
| [ZL9](bugs/0.5/ZL9-range-of-a-log-reads-all-of-it.md) | A ranged read of an append-only file downloads all of it | cost | No. |
| [ZC5](bugs/0.5/ZC5-missing-pack-is-read-for-each-object.md) | Each corrupt record of a full-length pack is retried alone | cost, untested | No. |
| [FL9](bugs/0.5/FL9-wrong-clock-ignores-a-lease.md) | Two labs whose clocks disagree can both win a lease | cost, untested | No. |
| [seed 1066](bugs/0.5/seed-1066-wrong-clocks-repeat-the-passes.md) | Wrong clocks repeat passes on a server whose file times have stopped | cost, untested | No. |
| [deferred history](bugs/0.5/gc-keeps-values-below-a-deferred-history.md) | `gc` frees nothing below a head that only a refused push has seen, until the next pull | cost, untested | No. |
| [refused push](bugs/0.5/refused-push-walks-the-missed-pushes.md) | It follows the merged pushes of other branches one by one | cost, untested | No. |
| [long wait](bugs/0.5/long-wait-outlasts-a-quick-race.md) | Waits of up to 13 s remain behind a proxy, and 45 s of one repair are unexplained | cost, untested | No. |
| [`blame` of a log](bugs/0.5/blame-of-a-log-is-quadratic.md) | Its time is quadratic for partial lines, merges and tables | cost | Yes, for whole lines. |
| [hung mount](bugs/0.5/hung-import-blocks-gc.md) | An export that hangs blocks `gc` | cost | Yes, for imports and the start of an export. |
| [idle scan](bugs/0.5/idle-scan-of-many-directories.md) | A scan of 25,000 directories takes over a second of CPU time | cost | No. It was profiled, and has no test. |

These open costs have no note of their own.

| cost | was a fix attempted? |
|---|---|
| Each partial push enlarges the local writes of the next ([PS1](push-state-in-long-outages.md)) | Yes. It is a fifth after `remote upgrade`. |
| After a new epoch, each lab [sends its partial pushes again](fleet-after-0.5.md) | No. It is the price of the fix of N1. |
| In a burst, a black hole costs [more than in release 0.5](fresh-stall-timeout.md), since the fix of FL5 | Yes. [Four variants](black-holes-in-a-burst.md) gained nothing. |
| [The indexes stop growing](bugs/0.5/N40-indexes-that-stop-growing.md) at a lost tree node, or beyond a million chains; each step downloads all commits of a very long push | The limit was 65,536 chains. No fix of the other two was built. |
| Indexing one commit with tens of millions of keys takes [quadratic time](bugs/0.5/RI1-repaired-key-index-omits-a-commit.md) | No. |

### Undiagnosed

[Seed 8000220001268](bugs/0.5/replay-depends-on-earlier-scheduling.md) of an earlier commit had a step with over 150,000 requests, and failed only after other seeds.

### Remainders that are no bugs

| note | remainder |
|---|---|
| [TS6](bugs/0.5/TS6-exported-file-is-never-saved.md) | `status` keeps listing an exported version that only another branch has, since this branch does not save it. |
| [ZO4](bugs/0.5/ZO4-copy-stays-a-successor.md) | After a move is given up, clones accept the successor until a plain copy brings a new head, as the manual says. |

## The promises that changed

The [changelog](../CHANGELOG.md) has every change of behaviour. These are the ones that touch a promise of release 0.5.

### Weakened, with a change of the program

| release 0.5 | now | reason |
|---|---|---|
| Without an intact peer, every file is hashed before a return to service. | Servers that have only lost files, and no reached pack, hash only their newest uploads. A short pack that ends in a healed copy is not hashed first either. | One lost record stopped every lab for the hash of both stores ([DV6](bugs/0.5/DV6-lost-record-hashes-both-stores.md)). The second shortens the [healing of a fleet](fleet-healing.md). |
| A tag never moves. | An offsite copy follows a tag that was saved again after a loss on every server. `recovered/` keeps the old value. | That tag blocked every copy for good ([XO2](bugs/0.5/XO2-recreated-tag-blocks-the-copy.md)). |
| The same heads give the same commit on every machine. | A merge that 0.5 gets wrong or refuses can be a conflict in only one of the two releases. | The fixes of merges, such as [N18](bugs/0.5/N17-N18-order-of-merges.md) and [ME7](bugs/0.5/ME7-respelled-numbers.md). |
| After a directory is renamed or restored, a file that differs from its key conflicts. | The watcher commits it, unless somebody else has changed the key, or the history has that content. | Instruments recreate their directories ([OU10](bugs/0.5/CN6-passing-fault-stops-imports.md)). |
| Python stages a file whenever it is closed, also by the garbage collector. | An unclosed file is discarded, with an error. | It cannot be told from a failed write ([RA7](bugs/0.5/RA7-discarded-python-write-exits-0.md)). |
| A sync copies its branch's whole backlog, and one with resolutions does not starve. | The first exits 5 after about 2 minutes. The second makes other writers wait for up to 30 s, and exits 3 after 8 rounds. | Neither had a bound ([N33](bugs/0.5/N33-sync-copies-the-whole-backlog.md), [CO9](bugs/0.5/CO9-resolved-sync-never-ends.md)). |
| A push above `max-push-size` sends nothing, and one above 1 MiB leaves `min-free-space`. | A sync applies the first to each commit or scan, and can exit 1 after a part. Accepted commits that are sent again count for neither. | A backlog was never saved ([CN7](bugs/0.5/CN7-backlog-above-max-push-size.md), [RP2](bugs/0.5/RP2-resent-pushes-need-free-space.md)). |
| A copy, and a remote with wrong clocks, answer the dates that they can determine. | They refuse more: a copy after its source's last write, a restore or the loss of one of its heads, a pair for the time in which a returned head was lost, and any remote around some splits and wrong clocks. | Those answers could be wrong ([TO5](bugs/0.5/TO5-copy-time-from-a-fast-clock.md), [a lost head](bugs/0.5/copy-gives-a-lost-head-for-a-date.md), [N14](bugs/0.5/N12-N14-dates-are-too-early.md)). |
| `revert --author` undoes exactly the selected commits. | Some reverts that 0.5 made are conflicts, and one across a lost commit exits 2. | Some of its results were wrong ([RA9](bugs/0.5/RA9-revert-of-concurrent-branches.md), [TL6](bugs/0.5/TL6a-queries-after-a-lost-commit.md), [ZL7](bugs/0.5/ZL7-revert-counts-an-equal-edit-twice.md), [ZG3](bugs/0.5/ZG3-revert-of-positional-rows.md)). |
| The storage probe precedes each clone's first write. | It is omitted behind OpenSSH if that file system has passed one. | [The cost of first pushes](sftp-requests.md#first-pushes). |
| `remote status` and `gc` only read the servers. | They may append to a record. With a read-only key they warn or exit 6 for two minutes after a killed push. | They trusted an entry that was not durable ([N7](bugs/0.5/N7-status-trusts-a-provisional-entry.md), [N8](bugs/0.5/N8-gc-frees-values-of-a-provisional-entry.md)). |
| 300 standard pushes have a p99 of 0.75 to 1.1 s. | 1.2 s, where 0.5 takes 1.1 to 1.3 s on that machine. For 3,000 small pushes the stated 2.7 to 7.6 s became 2.2 to 2.9 s, but 0.5 takes 1.9 to 2.5 s there. | [New measurements](fleet-after-0.5.md), and the new detection of stalls. |

### Weakened in the wording only

Release 0.5 behaved in the same way. Most come from its [contradictions](promise-contradictions.md). None of these is a fix.

| release 0.5 | now | reason |
|---|---|---|
| No promise depends on a clock. | That needs each restore to rename the store directory. | N65 |
| A ref names only data that its server has. | It names only data that its server has stored. A later loss gives an error. | A disk can lose it. |
| No command removes saved data, and no branch or tag moves back. | `--accept-loss` and `--include-retained` can, after a loss on every server. | They always could. |
| Exit 2 and exit 4 mean that nothing has changed. | The message of a `sync` can say that its commit may be published. | Another client can merge its offer. |
| Readers never wait; formatting never conflicts; a lazy clone answers as a full one. | Readers take no lock; a move of rows or columns without a key can conflict; a lazy `status` can differ in its count of unsaved commits. | Other pages already had those exceptions. |
| A lazy clone downloads only the chunks that a read overlaps. An export runs about once for each interval. | A read of an append-only file downloads all of it. An unchanged branch is compared again after 100 times the duration of the last comparison. | [ZL9](bugs/0.5/ZL9-range-of-a-log-reads-all-of-it.md), [a deleted file](bugs/0.5/deleted-export-file-returns-late.md) |
| An upgrade needs 0.8 GB of memory. | About 1 GB. | It took 898 MiB. |
| No such limit was stated. | If every server also loses the mark of a push, only clones know of that push. N26 is listed as a limit. | They were unstated. |

### Changed

| now | reason |
|---|---|
| Release 0.5 refuses a new remote, and one after `remote upgrade`. | Its pushes leave no [marks](marks.md). |
| `repair --admit` changes nothing without a new directory. A rollback of every server needs `--rolled-back`, and a single URL `--single-server`. | It inferred both wrongly ([OP10](bugs/0.5/OP10-admission-infers-too-much.md)). |
| An `[[export]]` deletes only the files of keys that it has had. An import stays on the branch of its first scan. | They deleted an instrument's files, and published on another branch ([CN2](bugs/0.5/CN2-export-deletes-other-files.md), [US17](bugs/0.5/US17-import-follows-a-switch.md)). |
| During a rebuild or a move, the new servers refuse clones, pushes, `verify` and `remote status`. | They served old values ([YO3](bugs/0.5/YO3-unfinished-rebuild-serves-new-clones.md), [ZO1](bugs/0.5/ZO1-interrupted-move-serves-old-values.md)). |
| While one server is out of service, a fetch replaces an unpublished tag by the other's, which may be unsaved. | It kept the clone's own ([ZC1](bugs/0.5/ZC1-fetch-keeps-a-refused-tag-beside-a-stale-server.md)). |
| A return from the offsite copy keeps a diverged head under `recovered/`, and exits 0 instead of 3. | It never ended while labs pushed ([XO6](bugs/0.5/XO6-return-is-refused-while-labs-push.md)). |

### Strengthened

| now | reason |
|---|---|
| `repair`, `verify`, `remote status` and `remote copy` report every saved push that all servers lack, at any age, until it is restored or its loss accepted. That was the last 16,384 pushes, within one epoch. | [DV1](bugs/0.5/DV1-lost-push-is-collected.md), [DV2](bugs/0.5/DV2-repair-ends-the-report-of-a-lost-push.md) |
| The known issues of 0.5 had four exceptions to "exit 0 is durable on every server" and "a branch only advances". They are gone. | N1, N2, N3, N4 |
| `BRANCH@{DATE}` is right to 2 s, instead of 3 s. | [N12](bugs/0.5/N12-N14-dates-are-too-early.md) |
| `fetch`, and `pull` of a pattern, show the head of a killed push. | [N27](bugs/0.5/N27-fetch-omits-a-killed-push.md) |
| `Saved on origin` covers every file of each import, and not only the commits. | [OU2](bugs/0.5/OU2-unsaved-files-are-called-saved.md) |
| A failed Python write stages nothing, with the listed exceptions. One `put`, `pipe`, `copy` or transaction stages all keys or none. `get` and `put` check paths. | [OU3](bugs/0.5/OU3-failed-python-write-is-staged.md), [GU3](bugs/0.5/GU3-fsspec-get-overwrites-a-clone.md) |
| After a move, the old servers refuse every client. | [OP2](bugs/0.5/OP2-old-servers-accept-pushes.md) |
| The procedure that withdraws a key also ends its sessions. | [N46](bugs/0.5/N46-withdrawn-key-keeps-its-connections.md) |
| `maintain` fails for a rejected credential, or for data without an intact copy. | [OP14](bugs/0.5/OP14-maintain-ignores-a-rejection.md) |
| `verify --quick` lists every pack directory. | [LG6](bugs/0.5/LG6-quick-verification-does-not-look.md) |
| A single server has both indexes, so its lazy clones need no whole history. | [N40](bugs/0.5/N40-indexes-that-stop-growing.md) |

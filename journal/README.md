# Journal

Each design note records one decision: the problem, the options with their measurements, and what failed. A note describes the code at the
time of its decision. [docs/](../docs/) describes the present product.

## Design notes by topic

### The remote protocol: format 3

- [format-3.md](format-3.md): The decisions behind format 3
- [format-3-push.md](format-3-push.md): The push of format 3: one plan, parts, fragments and read-backs
- [format-3-session.md](format-3-session.md): Records, feeds, losses, membership and dates of format 3
- [format-3-offers.md](format-3-offers.md): Offers and their leader in format 3
- [format-3-reads.md](format-3-reads.md): Reads of format 3, and an object index without a global order
- [format-3-tests.md](format-3-tests.md): The existing tests on format 3
- [format-3-healing.md](format-3-healing.md): Catch-up, return to service, the scrub and salvage of format 3
- [where-the-time-goes.md](where-the-time-goes.md): Where the time of 3,000 pushes goes, beside its limit, and the end of the overload
- [three-thousand-labs.md](three-thousand-labs.md): 3,000 labs on separate machines: the question, the runs and the tuning
- [fleet-after-0.5.md](fleet-after-0.5.md): 3,000 labs on separate machines after release 0.5: the burst, outages, a restore and an empty disk
- [healing-speed.md](healing-speed.md): The speed of healing at 2 and 20 GB, and each change to it
- [scrub-period.md](scrub-period.md): How soon maintenance finds damage, and the scrub of a copy
- [format-3-recovery.md](format-3-recovery.md): Admission, return to service and the copy lease of format 3
- [inventory-and-gaps.md](inventory-and-gaps.md): Lost entries, vanished packs, simultaneous salvages, and the healing that stays weaker than 0.4
- [return-to-service.md](return-to-service.md): What a return to service hashes, and other faults of the membership
- [fleet-healing.md](fleet-healing.md): Where the time goes in the healing of 3,000 branches, and each change to it
- [bounded-healing.md](bounded-healing.md): Windows, goals and leases: steps that always make progress
- [fenced-return.md](fenced-return.md): The fenced return to service, fences that do not accumulate, and seeding
- [provisional-entries.md](provisional-entries.md): One predicate for durable entries
- [marks.md](marks.md): Evidence of a saved push that outlives its epoch, and what it costs
- [format-3-salvage.md](format-3-salvage.md): Losses on every server in format 3
- [substitutes.md](substitutes.md): Every member must reach the substitute of a replaced slice
- [format-3-dates.md](format-3-dates.md): Dates, the reflog and exclusions on format 3
- [format-3-upgrade.md](format-3-upgrade.md): The upgrade to format 3 converts the data
- [format-3-simulation.md](format-3-simulation.md): The simulation of format 3: what is ported, and the bugs that it has found
- [format-3-seeds.md](format-3-seeds.md): Failing seeds of format 3, and a review of the changed checks
- [large-remote-simulation.md](large-remote-simulation.md): Thresholds that each seed draws, stricter checks, and what they found
- [cost-of-the-fixes.md](cost-of-the-fixes.md): The main job before and after the fixes that followed release 0.5
- [durable-write-in-place.md](durable-write-in-place.md): One local sync for a push, instead of two and a rename
- [final-run-errors.md](final-run-errors.md): The unexpected errors of the last simulation run, and their causes
- [remote-copy.md](remote-copy.md): Copies of a remote
- [operator-procedures.md](operator-procedures.md): Testing the manual, retiring the source of a move, and copying to a damaged destination
- [format-3-pack-model.md](format-3-pack-model.md): Model checks of packs, healing and `remote gc`
- [format-3-ref-model.md](format-3-ref-model.md): Model checks of feeds, restores, tags, membership, offers and the upgrade

### The remote protocol: formats 1 and 2

- [format-2-architecture.md](format-2-architecture.md): The whole protocol of formats 1 and 2
- [local-figures.md](local-figures.md): Local work, logins and the tests on two cores, measured again
- [figures-of-formats-1-and-2.md](figures-of-formats-1-and-2.md): Figures of releases 0.1 to 0.4
- [protocol.md](protocol.md): The remote protocol: choices made before the first measurement
- [three-round-push.md](three-round-push.md): A push in three round trips
- [push-verdict.md](push-verdict.md): One verdict for a push
- [format-2.md](format-2.md): Format 2 and its upgrade
- [epochs.md](epochs.md): Entries without effect, and reused epochs
- [replayed-entries.md](replayed-entries.md): Replaying the other server's pushes
- [late-truncate.md](late-truncate.md): Short packs, and a truncate that outlives a restore
- [tracking-refs.md](tracking-refs.md): Tracking refs, and what a read may conclude
- [unproven-heads.md](unproven-heads.md): Salvage gives a branch only to a proven head
- [unsaved-commits.md](unsaved-commits.md): Lazy clones and unsaved commits
- [dates.md](dates.md): BRANCH@{DATE} under wrong clocks and restores
- [hot-branch.md](hot-branch.md): Many writers on one branch
- [replaced-servers.md](replaced-servers.md): Undoing a replacement needs an explicit admission

### Healing and maintenance in formats 1 and 2

- [self-healing.md](self-healing.md): Self-healing
- [repair.md](repair.md): Repair
- [closure-check.md](closure-check.md): The closure check
- [maintenance-scheduling.md](maintenance-scheduling.md): Scheduling maintenance

### The cost of a push or a pull

- [push-storm.md](push-storm.md): The push storm
- [storm-measurement.md](storm-measurement.md): Measuring the storm over OpenSSH, and what a push costs a server
- [storm-tail.md](storm-tail.md): The slowest pushes of a storm with faults
- [fresh-stall-timeout.md](fresh-stall-timeout.md): A stall's timeout from a fresh measurement
- [black-holes-in-a-burst.md](black-holes-in-a-burst.md): Black holes in a burst
- [unconfirmed-heads.md](unconfirmed-heads.md): Heads that no confirmation covers
- [push-cost.md](push-cost.md): What one push costs a server and a client
- [sftp-requests.md](sftp-requests.md): Fewer SFTP requests, and what they cost
- [push-state-in-long-outages.md](push-state-in-long-outages.md): The state of the pushes during a long outage
- [push-operations.md](push-operations.md): Which operations every push needs
- [overload.md](overload.md): Overload that feeds itself
- [login-storms.md](login-storms.md): The logins after a server's return
- [small-push.md](small-push.md): The cost of a small push
- [bytes-per-push.md](bytes-per-push.md): The bytes that every push stores
- [stored-values.md](stored-values.md): Values that the server already has
- [pull.md](pull.md): Pulls and lazy reads on a large remote
- [object-index.md](object-index.md): The remote object index
- [index-growth.md](index-growth.md): Indexes with frequent hashes, up to 25 million pushes
- [index-memory.md](index-memory.md): Indexing within the memory of a watcher
- [recovery-measurement.md](recovery-measurement.md): Measuring the fleet's recovery: what counts as an outage, and what a long run keeps
- [watchers.md](watchers.md): From commit to saved in a busy watcher

### Transports

- [sftp-round-trips.md](sftp-round-trips.md): SFTP in one round trip per operation
- [ssh-client.md](ssh-client.md): The SSH client: configuration, host keys and rejected logins
- [agent.md](agent.md): Keeping connections
- [login-cost.md](login-cost.md): The server's cost of a login
- [file-server.md](file-server.md): The file server and its client
- [failure-detection.md](failure-detection.md): Failure detection: a dead connection, a slow link or a failing disk
- [bad-links.md](bad-links.md): Transfers on slow links and short-lived connections

### Storage and encodings

- [local-store.md](local-store.md): Local store: one manifest log over shared packs
- [local-corruption.md](local-corruption.md): Local corruption: a second manifest file
- [local-gc.md](local-gc.md): Freeing a clone's space
- [tree.md](tree.md): The tree: boundaries, node size and traversal
- [commit-graph.md](commit-graph.md): The commit graph
- [columnar-codec.md](columnar-codec.md): The columnar codec
- [deltas.md](deltas.md): Deltas

### Merging

- [revert-as-one-merge.md](revert-as-one-merge.md): A revert of an author is one merge
- [merge.md](merge.md): Merging many heads, deterministically
- [ancestry-index.md](ancestry-index.md): Merges without the whole history
- [nested-bases.md](nested-bases.md): Version 2 of the merge algorithm, for nested bases
- [cached-merge-bases.md](cached-merge-bases.md): Daily merges that read the whole history: a cache of bases
- [lazy-merge-reads.md](lazy-merge-reads.md): The round trips and bytes of a lazy merge
- [analyst-day.md](analyst-day.md): Where an analyst's clone, merge and push spend their time, and git beside them
- [merge-provenance.md](merge-provenance.md): A merge takes only values that someone has written
- [resolutions.md](resolutions.md): Conflicts among many heads
- [globs-and-reset.md](globs-and-reset.md): One glob grammar, `reset REV`, and a lab's pull of `main`
- [commit-ownership.md](commit-ownership.md): Whose commit is it? `--exclude` and `revert A..B`
- [key-history.md](key-history.md): The history of a key without the history of the fleet
- [cell-history.md](cell-history.md): Which commit changed a cell? `blame`, the log of a cell, and merge summaries
- [declared-rules.md](declared-rules.md): Text merges are declared
- [merge-rules.md](merge-rules.md): Merging inside values without inventing, losing or misplacing data
- [merges-never-guess.md](merges-never-guess.md): An inference may raise a conflict, and never moves an edit

### Import and export

- [file-states.md](file-states.md): One state for each file of the lab service
- [staging.md](staging.md): Staging and import
- [import-export.md](import-export.md): Import and export on a directory that is in use
- [file-versions.md](file-versions.md): A base version for each file
- [lab-service.md](lab-service.md): Imports and exports in the watcher
- [local-gc.md](local-gc.md): Freeing a clone's space
- [segments.md](segments.md): Growing logs as immutable segments
- [directory-markers.md](directory-markers.md): Binding recorded versions to a directory with markers

### The code and its interfaces

- [python-failed-writes.md](python-failed-writes.md): How the Python package tells a failed write from a complete one
- [packages.md](packages.md): The package layout
- [backend-interface.md](backend-interface.md): One interface for a whole remote
- [one-protocol.md](one-protocol.md): One push protocol
- [deletions.md](deletions.md): Deleting mechanisms
- [python.md](python.md): The Python package and `bkv serve`
- [go-api.md](go-api.md): The Go API: values, errors and result types
- [process-start.md](process-start.md): Process start

### Testing

- [simulation.md](simulation.md): Simulation
- [history-checker.md](history-checker.md): Checking recorded histories
- [promises-format-3.md](promises-format-3.md): The promises of format 3, what has changed since 0.4, and their checks
- [promise-contradictions.md](promise-contradictions.md): The contradictions among the promises of release 0.5, and how each ended
- [allowances.md](allowances.md): The allowances of the checkers, reviewed for 0.4
- [test-sharding.md](test-sharding.md): Sharding the tests

### The tests that were ported to format 3

- [ported-tests/dates.md](ported-tests/dates.md): dates and the reflog
- [ported-tests/losses-and-verification.md](ported-tests/losses-and-verification.md): corruption, verification and accepted losses
- [ported-tests/membership-and-restores.md](ported-tests/membership-and-restores.md): membership, restores and catch-up
- [ported-tests/push-and-upload.md](ported-tests/push-and-upload.md): push, upload, the servers of a remote, and the length record
- [ported-tests/reads-and-syncs.md](ported-tests/reads-and-syncs.md): reads, syncs, status and maintenance
- [ported-tests/review-of-healing.md](ported-tests/review-of-healing.md): a review of the ported tests of healing
- [ported-tests/schedules-and-selection.md](ported-tests/schedules-and-selection.md): schedules and the selection of a format
- [ported-tests/simulation.md](ported-tests/simulation.md): the directed simulation
- [ported-tests/upgrade.md](ported-tests/upgrade.md): the upgrade, and the decoders of formats 1 and 2

### Reviews

- [review.md](review.md): Independent review of the protocol
- [healing-review.md](healing-review.md): Independent review of self-healing
- [fault-test-review.md](fault-test-review.md): Review of the changed tests, and of the claims that no fix exists
- [test-changes-after-0.5.md](test-changes-after-0.5.md): Review of the tests that changed after release 0.5
- [final-check-after-0.5.md](final-check-after-0.5.md): The final check of the fixes after release 0.5, and the bugs that it found
- [outcomes-after-0.5.md](outcomes-after-0.5.md): The outcome of each bug after release 0.5, and the promises that changed
- [known-issue-outcomes.md](known-issue-outcomes.md): The outcome of each known issue of release 0.4
- [user-check.md](user-check.md): A new user's check of arguments, rules, conflicts, files and setup
- [final-check.md](final-check.md): Independent check after the last fixes
- [last-round.md](last-round.md): The corrections of 0.4

## Bugs by mechanism

[bugs/](bugs/) has one note for each bug, fixed or open. [docs/known-issues.md](../docs/known-issues.md) lists the open ones.
The 606 bugs found up to release 0.4 are model-labelled, from their titles, with one mechanism each. The mechanism with the most bugs comes first.

### Recorded file versions, for `import` and `export` (71)

[H6](bugs/bug-H6-unchanged-file-undoes-change.md), [KB2](bugs/bug-KB2-copied-directory.md), [KB18](bugs/bug-KB18-unseen-history.md),
[LB1](bugs/bug-LB1-stale-undo-record.md), [LB2](bugs/bug-LB2-delete-after-restore.md), [LB3](bugs/bug-LB3-imports-on-two-branches.md),
[LB6](bugs/bug-LB6-unrecorded-file-replaced.md), [LB12](bugs/bug-LB12-reset-of-corrupt-stage.md), [LB15](bugs/bug-LB15-staged-deletion.md),
[LB17](bugs/bug-LB17-concurrent-import.md), [TF1](bugs/bug-TF1-old-copy-after-upgrade.md), [TF2](bugs/bug-TF2-branch-import-undoes-change.md),
[TF3](bugs/bug-TF3-recreated-parent.md), [TF4](bugs/bug-TF4-only-copy-replaced.md), [TF5](bugs/bug-TF5-equal-file-loses-branch.md),
[TF6](bugs/bug-TF6-refused-export-changes-record.md), [TF7](bugs/bug-TF7-reset-by-older-release.md), [TF8](bugs/bug-TF8-daily-import-needs-flag.md),
[TF9](bugs/bug-TF9-slow-export-overwrites-record.md), [TF10](bugs/bug-TF10-reset-after-interrupted-export.md), [TF11](bugs/bug-TF11-import-during-export.md),
[TG1](bugs/bug-TG1-discarded-deletion.md), [TG2](bugs/bug-TG2-sibling-directories.md), [TG3](bugs/bug-TG3-moved-back-subdirectory.md),
[TG4](bugs/bug-TG4-put-before-first-import.md), [TG5](bugs/bug-TG5-commit-by-older-release.md), [TG6](bugs/bug-TG6-export-finds-file-equal.md),
[TG7](bugs/bug-TG7-overlapping-exports.md), [TG8](bugs/bug-TG8-committed-import-blocks-export.md), [TG9](bugs/bug-TG9-directory-replaced-during-export.md),
[TG10](bugs/bug-TG10-forced-copy-on-branch.md), [TW1](bugs/bug-TW1-backup-after-deletion-on-branch.md), [TW2](bugs/bug-TW2-equal-prefix-length.md),
[TW4](bugs/bug-TW4-slow-export-replaces-origin.md), [TW5](bugs/bug-TW5-overwritten-import-of-older-release.md), [TW6](bugs/bug-TW6-merge-equal-to-second-file.md),
[TW7](bugs/bug-TW7-killed-export-under-other-path.md), [UF2](bugs/bug-UF2-forced-import-downloads.md), [UL4](bugs/bug-UL4-restored-clone-undoes-revert.md),
[UL5](bugs/bug-UL5-unrecorded-file-restores-key.md), [UW1](bugs/bug-UW1-unknown-version-fails-release-0-3.md), [UW2](bugs/bug-UW2-restored-clone-of-release-0-3.md),
[WF1](bugs/bug-WF1-restored-clone-restores-deleted-key.md), [WF3](bugs/bug-WF3-discarded-addition-conflicts.md), [WF4](bugs/bug-WF4-unedited-file-of-release-0-3-is-kept.md),
[WG1](bugs/bug-WG1-empty-record-searches-daily.md), [WG3](bugs/bug-WG3-refreshed-backup-of-release-0-3.md), [WG4](bugs/bug-WG4-moved-clone-counts-as-a-backup.md),
[WL1](bugs/bug-WL1-unrecorded-export-undoes-revert.md), [XL1](bugs/bug-XL1-sibling-directory-restores-a-deleted-key.md), [XL12](bugs/bug-XL12-merge-with-an-overwritten-import.md),
[XL14](bugs/bug-XL14-put-of-a-decomposed-name.md), [XM6](bugs/bug-XM6-incremental-backup-of-release-0-3.md), [XN6](bugs/bug-XN6-skipped-file-of-a-sibling-directory.md),
[XT5](bugs/bug-XT5-put-that-keeps-every-line.md), [XU5](bugs/bug-XU5-put-drops-an-imported-deletion.md), [YF1](bugs/bug-YF1-exported-file-cannot-return-to-a-value.md),
[YF2](bugs/bug-YF2-edited-forced-import-conflicts.md), [YF3](bugs/bug-YF3-offline-import-with-deferred-history.md), [YF4](bugs/bug-YF4-one-search-for-each-import-commit.md),
[YF6](bugs/bug-YF6-exported-file-repeats-an-import.md), [YF7](bugs/bug-YF7-corrupt-old-tree-stops-an-import.md), [YF8](bugs/bug-YF8-export-of-a-prefix-hides-a-new-sibling.md),
[YH1](bugs/bug-YH1-offline-import-waits-for-replaced-values.md), [YH2](bugs/bug-YH2-corrupt-replaced-value-stops-an-import.md), [YH4](bugs/bug-YH4-empty-export-prefix-hides-a-first-import.md),
[YH5](bugs/bug-YH5-absent-old-node-ends-the-search.md), [YH6](bugs/bug-YH6-forced-import-over-a-staged-value.md), [YH7](bugs/bug-YH7-other-selections-hide-a-new-sibling.md),
[YS4](bugs/bug-YS4-changed-line-of-an-edited-import.md), [YS5](bugs/bug-YS5-dropped-deletion-of-a-forced-import.md)

### Accepted losses (61)

[GP1](bugs/bug-GP1-status-after-a-restored-discarded-head.md), [GP3](bugs/bug-GP3-lost-base-behind-a-lost-node.md), [GP4](bugs/bug-GP4-name-is-free-after-an-accepted-loss.md),
[GP5](bugs/bug-GP5-loss-listed-by-a-prefix.md), [GP6](bugs/bug-GP6-saved-commits-taken-for-a-partial-push.md), [GP9](bugs/bug-GP9-discarded-heads-stay-pending.md),
[GP10](bugs/bug-GP10-reflog-repeats-a-push.md), [GP11](bugs/bug-GP11-intact-commits-behind-a-lost-header.md), [GP12](bugs/bug-GP12-late-scrub-cursor.md),
[GP13](bugs/bug-GP13-discarded-recovered-branch.md), [GP15](bugs/bug-GP15-accept-loss-rereads-corrupt-copies.md), [GP16](bugs/bug-GP16-accept-loss-fails-for-its-own-head.md),
[KB12](bugs/bug-KB12-clone-after-lost-commit.md), [O2](bugs/bug-O2-accept-loss-discards-later-commits.md), [O3](bugs/bug-O3-accept-loss-empties-readable-head.md),
[O5](bugs/bug-O5-accept-loss-on-half-a-pair.md), [SM9](bugs/bug-SM9-corrupt-local-copy-blocks-accept-loss.md), [ST6](bugs/bug-ST6-accept-loss-many-pushes.md),
[TO6](bugs/bug-TO6-replacement-after-accepted-loss.md), [TO7](bugs/bug-TO7-operator-clone-fails.md), [TP4](bugs/bug-TP4-accepted-loss-hides-findings.md),
[TR2](bugs/bug-TR2-rewritten-history-undoes-changes.md), [TR3](bugs/bug-TR3-lazy-clone-after-rewrite.md), [TR4](bugs/bug-TR4-replacement-after-lost-nodes.md),
[TR6](bugs/bug-TR6-accept-loss-starves.md), [TR7](bugs/bug-TR7-discarded-head-returns.md), [TS2](bugs/bug-TS2-lost-commit-fails-other-branches.md),
[TS3](bugs/bug-TS3-status-lost-after-accepted-loss.md), [TS7](bugs/bug-TS7-earlier-discarded-head-returns.md), [TY1](bugs/bug-TY1-accepted-loss-after-a-restore.md),
[TY3](bugs/bug-TY3-status-after-an-accepted-loss.md), [TY4](bugs/bug-TY4-gap-hides-a-discarded-head.md), [TY5](bugs/bug-TY5-new-branch-after-an-accepted-loss.md),
[UG1](bugs/bug-UG1-restored-objects-never-arrive.md), [UG2](bugs/bug-UG2-gap-without-its-entry.md), [UG3](bugs/bug-UG3-gap-outlives-restore.md),
[UG4](bugs/bug-UG4-sync-refuses-certain-base.md), [UG5](bugs/bug-UG5-replacement-after-push-on-lost-commit.md), [UG6](bugs/bug-UG6-repair-after-push-on-lost-commit.md),
[UG20](bugs/bug-UG20-push-on-a-lost-tree-node.md), [UG21](bugs/bug-UG21-keys-of-a-lost-tree-node.md), [UG22](bugs/bug-UG22-pushed-commit-across-a-gap.md),
[UG23](bugs/bug-UG23-log-until-across-a-gap.md), [UO1](bugs/bug-UO1-backup-lacks-accepted-losses.md), [VO1](bugs/bug-VO1-rewritten-value-stays-lost.md),
[WO3](bugs/bug-WO3-accept-loss-after-a-repaired-restore.md), [WP3](bugs/bug-WP3-status-of-an-unsaved-gap.md), [WS1](bugs/bug-WS1-lazy-import-of-a-lost-value.md),
[WS2](bugs/bug-WS2-chunk-list-without-its-chunks.md), [WS3](bugs/bug-WS3-second-clone-on-a-lost-leaf.md), [XP1](bugs/bug-XP1-emptied-tag-never-returns.md),
[XP4](bugs/bug-XP4-accept-loss-fails-on-empty-commits.md), [XP5](bugs/bug-XP5-head-without-a-root-node.md), [XP6](bugs/bug-XP6-push-rewrites-a-lost-tree-node.md),
[XP7](bugs/bug-XP7-repair-restores-one-server.md), [XR5](bugs/bug-XR5-clone-keeps-an-emptied-tag.md), [XS1](bugs/bug-XS1-incomplete-refused-commit-is-recovered.md),
[XS2](bugs/bug-XS2-another-repository-moves-an-emptied-tag.md), [XS4](bugs/bug-XS4-reflog-repeats-a-copied-move.md), [XU6](bugs/bug-XU6-emptied-tag-outlives-a-restore.md),
[YS7](bugs/bug-YS7-reflog-matches-a-loss-with-a-push.md)

### The `union` rule (47)

[MG1](bugs/bug-MG1-union-loses-record.md), [MG8](bugs/bug-MG8-union-wrong-section.md), [MG18](bugs/bug-MG18-union-keeps-deleted-line.md),
[MR1](bugs/bug-MR1-union-drops-final-newline.md), [MR4](bugs/bug-MR4-different-moves-of-one-line.md), [MR8](bugs/bug-MR8-deleted-line-returns.md),
[MR9](bugs/bug-MR9-closing-line-of-a-deleted-section.md), [MR11](bugs/bug-MR11-common-line-is-doubled.md), [MR12](bugs/bug-MR12-titled-records-conflict.md),
[TM1](bugs/bug-TM1-union-doubles-common-line.md), [TN1](bugs/bug-TN1-repeated-line-conflicts.md), [TN7](bugs/bug-TN7-common-line-with-repeat.md),
[TV8](bugs/bug-TV8-common-item-with-a-colon.md), [TX2](bugs/bug-TX2-different-records-conflict.md), [TX4](bugs/bug-TX4-reordered-log-conflicts.md),
[UL7](bugs/bug-UL7-converted-line-endings.md), [UL8](bugs/bug-UL8-union-edit-in-another-record.md), [UM1](bugs/bug-UM1-appended-log-lines-conflict.md),
[UM3](bugs/bug-UM3-records-below-a-title.md), [VL1](bugs/bug-VL1-two-values-of-a-new-setting.md), [VL6](bugs/bug-VL6-records-after-a-separator.md),
[WL7](bugs/bug-WL7-unrecognized-headings.md), [WL9](bugs/bug-WL9-two-values-of-a-setting.md), [WL13](bugs/bug-WL13-progress-bar-converts-line-endings.md),
[WM2](bugs/bug-WM2-log-entries-read-as-headings.md), [WM3](bugs/bug-WM3-settings-read-as-log-entries.md), [WM4](bugs/bug-WM4-first-entries-read-as-settings.md),
[WM6](bugs/bug-WM6-conversion-of-mixed-line-endings.md), [WM10](bugs/bug-WM10-field-moves-to-a-nested-record.md), [WM11](bugs/bug-WM11-slow-union-of-a-large-log.md),
[XM1](bugs/bug-XM1-field-moves-between-equal-items.md), [XM2](bugs/bug-XM2-unrecognized-parents.md), [XM3](bugs/bug-XM3-arrays-read-as-headings.md),
[XM4](bugs/bug-XM4-numbered-setting-is-kept-twice.md), [XN1](bugs/bug-XN1-titles-turn-off-the-check-of-sections.md), [XN2](bugs/bug-XN2-settings-read-as-a-log-or-an-array.md),
[XN3](bugs/bug-XN3-subtables-and-dates-conflict.md), [XT1](bugs/bug-XT1-exemptions-keep-two-values.md), [XT2](bugs/bug-XT2-appended-records-conflict.md),
[XT8](bugs/bug-XT8-field-moves-below-unrecognized-titles.md), [YM2](bugs/bug-YM2-prose-inside-a-record.md), [YM5](bugs/bug-YM5-quantity-or-commented-field-moves.md),
[YM6](bugs/bug-YM6-yaml-blocks-conflict.md), [YN3](bugs/bug-YN3-date-read-as-a-field.md), [YN7](bugs/bug-YN7-exemptions-move-a-line.md),
[YS6](bugs/bug-YS6-two-values-of-a-numeric-name.md), [YT1](bugs/bug-YT1-nested-names-hide-a-record.md)

### Salvage and push-back (45)

[DR1](bugs/bug-DR1-repair-restores-half-a-push.md), [DR7](bugs/bug-DR7-remote-remove-deletes-heads.md), [H2](bugs/bug-H2-lazy-clones-after-restore.md),
[KB8](bugs/bug-KB8-fetch-restores-half-a-push.md), [LIM7](bugs/bug-LIM7-lost-tag-name.md), [O1](bugs/bug-O1-repair-deletes-packs.md),
[O16](bugs/bug-O16-repair-ignores-lost-head.md), [O17](bugs/bug-O17-documented-restore.md), [O18](bugs/bug-O18-sync-leaves-lost-heads.md),
[PR6](bugs/bug-PR6-power-loss-forgets-a-saved-tag.md), [SM1](bugs/bug-SM1-sync-skips-a-lost-head.md), [TO5](bugs/bug-TO5-repair-skips-fast-forward.md),
[TO8](bugs/bug-TO8-maintenance-accepts-loss.md), [TP6](bugs/bug-TP6-saved-tag-hidden.md), [TQ1](bugs/bug-TQ1-leader-merge-is-unrestorable.md),
[TR1](bugs/bug-TR1-earlier-release-truncates-retained-pack.md), [TR5](bugs/bug-TR5-earlier-release-accepts-loss.md), [TS4](bugs/bug-TS4-retained-copy-fills-disk.md),
[TS6](bugs/bug-TS6-concurrent-repairs-corrupt-retained-pack.md), [UO3](bugs/bug-UO3-undone-entries-return.md), [UO6](bugs/bug-UO6-lost-heads-outlive-the-outage.md),
[UP4](bugs/bug-UP4-fetch-hides-reused-tag.md), [WC3](bugs/bug-WC3-lost-push-returns-without-its-tag.md), [WF5](bugs/bug-WF5-failed-push-forgets-a-saved-head.md),
[WP4](bugs/bug-WP4-tag-beside-an-unreadable-server.md), [XC5](bugs/bug-XC5-repair-omits-a-sync-after-a-lost-entry.md), [XR1](bugs/bug-XR1-refused-push-displaces-salvaged-ones.md),
[XR3](bugs/bug-XR3-refusal-prevents-healing.md), [XS3](bugs/bug-XS3-cancellation-without-its-offer.md), [XS5](bugs/bug-XS5-refused-rival-gets-the-branch.md),
[XU1](bugs/bug-XU1-replacement-splits-a-pair.md), [XU7](bugs/bug-XU7-replacement-of-a-saved-head.md), [XU8](bugs/bug-XU8-part-of-a-refused-push-stays.md),
[YG1](bugs/bug-YG1-failed-repair-copies-a-refused-head.md), [YG2](bugs/bug-YG2-accepted-loss-keeps-a-refused-head.md), [YG3](bugs/bug-YG3-cancellation-becomes-a-tag.md),
[YG4](bugs/bug-YG4-torn-append-keeps-a-refused-head.md), [YG5](bugs/bug-YG5-earlier-repair-keeps-a-refused-head.md), [YO4](bugs/bug-YO4-lazy-clone-forgets-a-retained-push.md),
[YO5](bugs/bug-YO5-tag-retained-on-the-second-server.md), [YO6](bugs/bug-YO6-incomplete-tag-is-never-pushed-back.md), [YP5](bugs/bug-YP5-kept-tag-on-another-branch.md),
[YP6](bugs/bug-YP6-retained-header-behind-an-aborted-append.md), [YQ5](bugs/bug-YQ5-incomplete-winner-leaves-a-refused-head.md), [YT3](bugs/bug-YT3-retained-root-commit-is-not-found.md)

### Server identity (45)

[CL14](bugs/bug-CL14-http-server-moved.md), [D4](bugs/bug-D4-maintenance-fills-mount-point.md), [DR8](bugs/bug-DR8-repairs-choose-one-epoch.md),
[GP14](bugs/bug-GP14-upgrade-exits-0-after-a-restore.md), [O4](bugs/bug-O4-rehearsed-restore.md), [O10](bugs/bug-O10-short-marker-hides-loss.md),
[O11](bugs/bug-O11-upload-to-another-repository.md), [O14](bugs/bug-O14-swapped-urls-persist.md), [O19](bugs/bug-O19-status-of-a-copy.md),
[PR2](bugs/bug-PR2-interrupted-admission-retires-the-original.md), [PR3](bugs/bug-PR3-healing-from-a-retired-server.md), [PR5](bugs/bug-PR5-complete-backup-gets-no-admission.md),
[SM5](bugs/bug-SM5-late-entry-flags-the-intact-server.md), [SM12](bugs/bug-SM12-new-disk-retires-the-intact-server.md), [TO1](bugs/bug-TO1-restore-reuses-epoch.md),
[TO4](bugs/bug-TO4-retired-server-returns.md), [TO9](bugs/bug-TO9-rehearsal-published.md), [TQ5](bugs/bug-TQ5-set-url-after-one-url.md),
[TS1](bugs/bug-TS1-alias-blocks-healing.md), [TS5](bugs/bug-TS5-retired-server-still-returns.md), [TY2](bugs/bug-TY2-retired-server-passes-as-an-alias.md),
[UC5](bugs/bug-UC5-loss-of-first-server-unnoticed.md), [UI1](bugs/bug-UI1-earlier-release-heals-without-admissions.md), [UO2](bugs/bug-UO2-restored-replacement-has-no-admission.md),
[UO7](bugs/bug-UO7-old-backup-flags-the-intact-server.md), [WO1](bugs/bug-WO1-changed-url-forgets-saved-refs.md), [WO2](bugs/bug-WO2-changed-url-omits-saved-commits.md),
[WR1](bugs/bug-WR1-test-copy-retires-a-server.md), [WR2](bugs/bug-WR2-push-after-a-changed-url.md), [WR3](bugs/bug-WR3-late-admission-returns-the-replaced-server.md),
[WR4](bugs/bug-WR4-marker-in-another-remote.md), [XO1](bugs/bug-XO1-backup-has-the-marker-of-a-later-epoch.md), [XO2](bugs/bug-XO2-returning-url-holds-the-other-server.md),
[XO4](bugs/bug-XO4-two-replacements-forget-saved-tags.md), [XP2](bugs/bug-XP2-two-url-changes-forget-a-saved-tag.md), [XV4](bugs/bug-XV4-tag-is-forgotten-without-a-sync.md),
[YO1](bugs/bug-YO1-backup-on-the-other-machine.md), [YO8](bugs/bug-YO8-lost-tag-of-an-earlier-url.md), [YP1](bugs/bug-YP1-exchanged-servers-with-a-new-url.md),
[YQ3](bugs/bug-YQ3-earlier-restore-prevents-an-admission.md), [YQ6](bugs/bug-YQ6-healed-spare-retires-the-intact-server.md), [YR1](bugs/bug-YR1-rehearsal-retires-the-intact-server.md),
[YR2](bugs/bug-YR2-rollback-prevents-an-admission.md), [YR3](bugs/bug-YR3-moved-heads-are-read-again.md), [YR4](bugs/bug-YR4-rehearsal-skips-an-epoch.md)

### Equal changes, resolutions and conflict advice (37)

[C1](bugs/bug-C1-weaker-rule-applies.md), [MG3](bugs/bug-MG3-resolution-in-other-row.md), [MG4](bugs/bug-MG4-prefer-depends-on-direction.md),
[MG6](bugs/bug-MG6-take-ours-obsolete.md), [MG7](bugs/bug-MG7-restored-row.md), [MG10](bugs/bug-MG10-prefer-duplicates-row.md),
[MG12](bugs/bug-MG12-equal-change-reverted.md), [MG13](bugs/bug-MG13-take-drops-clean-edit.md), [MG15](bugs/bug-MG15-advice-not-minimal.md),
[MR2](bugs/bug-MR2-two-reverts-undo-an-equal-change.md), [MR3](bugs/bug-MR3-revert-undoes-an-equal-move.md), [MR10](bugs/bug-MR10-take-drops-an-edit-of-the-current-branch.md),
[TM3](bugs/bug-TM3-equal-cell-change-reverted.md), [TM4](bugs/bug-TM4-complete-base-loses-last-write.md), [TM6](bugs/bug-TM6-slow-conflict-advice.md),
[TN2](bugs/bug-TN2-nested-bases-other-hash.md), [TN3](bugs/bug-TN3-equal-edit-other-spelling.md), [TN4](bugs/bug-TN4-conflict-without-a-branch.md),
[TV1](bugs/bug-TV1-recurring-values-slow-merges.md), [TV2](bugs/bug-TV2-equal-edit-of-a-repeated-line.md), [TV3](bugs/bug-TV3-equal-edit-of-a-json-array.md),
[TV6](bugs/bug-TV6-advice-excludes-unrelated-labs.md), [TX1](bugs/bug-TX1-equal-edit-with-another-count.md), [TX5](bugs/bug-TX5-equal-field-of-a-new-object.md),
[VL3](bugs/bug-VL3-take-drops-a-pulled-edit.md), [VL4](bugs/bug-VL4-prefer-drops-a-pulled-edit.md), [VL7](bugs/bug-VL7-quadratic-check-of-equal-edits.md),
[YL1](bugs/bug-YL1-resolution-outlives-its-side.md), [YL2](bugs/bug-YL2-resolution-takes-another-base.md), [YL9](bugs/bug-YL9-take-drops-an-edit-beside-conflicting-bases.md),
[YL10](bugs/bug-YL10-cell-resolution-replaces-the-table.md), [YM1](bugs/bug-YM1-unrelated-commits-outdate-a-resolution.md), [YN4](bugs/bug-YN4-unlisted-preferred-side.md),
[YN5](bugs/bug-YN5-large-resolution-is-refused.md), [YN8](bugs/bug-YN8-values-depend-on-the-order.md), [YN9](bugs/bug-YN9-changed-rule-hides-clean-edits.md),
[YT2](bugs/bug-YT2-conflict-rule-disables-the-check-of-clean-edits.md)

### Inference of a table's rows and columns (34)

[KB6](bugs/bug-KB6-renumbered-row.md), [KB7](bugs/bug-KB7-truncated-table.md), [KB36](bugs/bug-KB36-edits-resemble-renumbering.md),
[MG2](bugs/bug-MG2-edit-in-inserted-row.md), [MG9](bugs/bug-MG9-rows-reordered.md), [MG14](bugs/bug-MG14-blank-row.md),
[MG17](bugs/bug-MG17-edit-in-other-block.md), [ML1](bugs/bug-ML1-declared-delimiter.md), [MR5](bugs/bug-MR5-column-inserted-without-a-header.md),
[MR6](bugs/bug-MR6-deleted-row-returns.md), [MR7](bugs/bug-MR7-partly-reformatted-times.md), [TM9](bugs/bug-TM9-equal-table-edits-conflict.md),
[TN6](bugs/bug-TN6-descending-renumbering.md), [TV4](bugs/bug-TV4-trimmed-index-conflicts.md), [TV5](bugs/bug-TV5-renumbering-beside-a-footer.md),
[TX3](bugs/bug-TX3-descending-index-renumbering.md), [UL1](bugs/bug-UL1-respelled-time-keys.md), [UL2](bugs/bug-UL2-unaligned-header.md),
[UL3](bugs/bug-UL3-inferred-header-moves.md), [UL6](bugs/bug-UL6-second-header.md), [UM4](bugs/bug-UM4-one-edited-timestamp.md),
[WL2](bugs/bug-WL2-table-cut-in-padding.md), [WL3](bugs/bug-WL3-two-blank-rows-filled.md), [WL4](bugs/bug-WL4-row-below-a-new-header.md),
[WL5](bugs/bug-WL5-comment-becomes-a-row.md), [WL6](bugs/bug-WL6-decimal-separators-beside-a-version.md), [WL10](bugs/bug-WL10-one-column-with-decimal-commas.md),
[WL11](bugs/bug-WL11-short-aligned-row.md), [WL12](bugs/bug-WL12-unknown-date-formats.md), [WM1](bugs/bug-WM1-cell-with-the-title-of-the-key.md),
[WM5](bugs/bug-WM5-commented-out-row-returns.md), [WM7](bugs/bug-WM7-deleted-rows-count-as-rewritten-dates.md), [WM8](bugs/bug-WM8-formatting-conflicts.md),
[WM9](bugs/bug-WM9-incomplete-checks-of-headers-and-formats.md)

### The saved status, computed offline (30)

[CL1](bugs/bug-CL1-lazy-status-age.md), [CL2](bugs/bug-CL2-saved-after-loss.md), [CL8](bugs/bug-CL8-long-lived-status.md),
[DR3](bugs/bug-DR3-saved-without-acknowledgement.md), [DR4](bugs/bug-DR4-status-hides-missing-commit.md), [GP7](bugs/bug-GP7-vanished-head-reported-as-a-loss.md),
[KB37](bugs/bug-KB37-healthy-after-restore.md), [O7](bugs/bug-O7-verify-misses-lost-head.md), [RS1](bugs/bug-RS1-status-omits-a-lost-head.md),
[RS2](bugs/bug-RS2-lower-bound-printed-as-exact.md), [RS4](bugs/bug-RS4-unsaved-after-a-saved-push.md), [SM2](bugs/bug-SM2-status-counts-an-unneeded-commit.md),
[TL6](bugs/bug-TL6-unsaved-merge-has-no-age.md), [TL12](bugs/bug-TL12-lazy-status-false-alarm.md), [TO2](bugs/bug-TO2-status-of-half-a-pair.md),
[TP2](bugs/bug-TP2-sync-ignores-findings.md), [TP3](bugs/bug-TP3-read-back-discards-corruption.md), [TP8](bugs/bug-TP8-false-alarm-after-earlier-release.md),
[TP9](bugs/bug-TP9-verify-forgets-kept-head.md), [TP12](bugs/bug-TP12-saved-after-failed-read-back.md), [TP13](bugs/bug-TP13-findings-outlive-repair.md),
[TP14](bugs/bug-TP14-fetch-forgets-corruption.md), [UF1](bugs/bug-UF1-lazy-status-counts-too-few.md), [UO4](bugs/bug-UO4-monitoring-without-output.md),
[VL5](bugs/bug-VL5-status-ignores-saved-tags.md), [YO3](bugs/bug-YO3-scrub-keeps-its-finding-from-the-status.md), [YO7](bugs/bug-YO7-new-epoch-ends-a-finding.md),
[YO10](bugs/bug-YO10-future-commit-passes-the-monitoring-check.md), [YP2](bugs/bug-YP2-finding-outlasts-a-restore.md), [YQ1](bugs/bug-YQ1-finding-ends-without-a-pass.md)

### File I/O and permissions (27)

[KB17](bugs/bug-KB17-paused-writer.md), [KB30](bugs/bug-KB30-root-owned-files.md), [KB38](bugs/bug-KB38-kelvin-sign.md),
[LB5](bugs/bug-LB5-unicode-name.md), [LB7](bugs/bug-LB7-export-race.md), [LB8](bugs/bug-LB8-open-writer-missed.md),
[LB9](bugs/bug-LB9-private-json-lines.md), [LB11](bugs/bug-LB11-exclude-through-link.md), [LB16](bugs/bug-LB16-long-partial-line.md),
[TL8](bugs/bug-TL8-invalid-utf16.md), [UF5](bugs/bug-UF5-export-loses-racing-write.md), [UL9](bugs/bug-UL9-wrapped-eof-ends-import.md),
[WL8](bugs/bug-WL8-offline-export-lists-other-prefixes.md), [WL14](bugs/bug-WL14-long-path-stops-export.md), [XL2](bugs/bug-XL2-umask-locks-the-owner-out.md),
[XL3](bugs/bug-XL3-import-of-an-export-closes-the-clone.md), [XL4](bugs/bug-XL4-json-lines-export-replaces-a-link.md), [XL6](bugs/bug-XL6-export-keeps-a-file-under-a-decomposed-prefix.md),
[XN4](bugs/bug-XN4-mask-of-an-acl-opens-an-export.md), [XN5](bugs/bug-XN5-group-access-outside-the-store.md), [XT3](bugs/bug-XT3-clone-is-shared-under-a-watcher.md),
[XT4](bugs/bug-XT4-mask-of-an-acl-counts-as-the-group.md), [XU3](bugs/bug-XU3-default-acl-locks-the-group-out.md), [XU4](bugs/bug-XU4-progress-bar-hides-an-acl.md),
[YL5](bugs/bug-YL5-resolution-exposes-a-private-file.md), [YS1](bugs/bug-YS1-denied-user-reads-the-store.md), [YS3](bugs/bug-YS3-named-owning-group-is-locked-out.md)

### Scrub, replication, verify (24)

[GP2](bugs/bug-GP2-verify-during-a-power-loss.md), [GP8](bugs/bug-GP8-fence-voids-a-rewrite.md), [KB22](bugs/bug-KB22-unreadable-length-record.md),
[KB23](bugs/bug-KB23-loss-escapes-healing.md), [KB28](bugs/bug-KB28-replication-restarts.md), [KB33](bugs/bug-KB33-slow-scrub.md),
[LIM12](bugs/bug-LIM12-replaced-head.md), [O8](bugs/bug-O8-returns-to-service-incomplete.md), [O9](bugs/bug-O9-verify-skips-refused-upload.md),
[PR1](bugs/bug-PR1-superseded-index-runs.md), [SM3](bugs/bug-SM3-verify-in-a-corrupt-clone.md), [ST3](bugs/bug-ST3-unreadable-derived-file.md),
[ST5](bugs/bug-ST5-verify-overlay-limit.md), [ST7](bugs/bug-ST7-unlisted-missing-commits.md), [ST9](bugs/bug-ST9-status-overlay-limit.md),
[TA2](bugs/bug-TA2-repair-of-small-values-fails.md), [TA3](bugs/bug-TA3-replacement-fails-on-reserve.md), [TO3](bugs/bug-TO3-restore-copies-everything.md),
[UO5](bugs/bug-UO5-immutable-format-after-an-upgrade.md), [WP2](bugs/bug-WP2-bit-rot-flags-the-server.md), [XO5](bugs/bug-XO5-interrupted-copies-fill-the-disk.md),
[XP3](bugs/bug-XP3-quick-repair-hides-a-corrupt-pack-end.md), [XV5](bugs/bug-XV5-retries-use-up-the-reserve.md), [YO9](bugs/bug-YO9-start-on-a-single-server.md)

### Push, fetch, indexes (21)

[C6](bugs/bug-C6-push-not-resumed.md), [CL10](bugs/bug-CL10-queued-transfers.md), [CL13](bugs/bug-CL13-failed-clone-deletes-commit.md),
[D6](bugs/bug-D6-fetched-tag-moves.md), [DR2](bugs/bug-DR2-noticed-corruption-ignored.md), [DR6](bugs/bug-DR6-ls-remote-repeats.md),
[KB1](bugs/bug-KB1-corrupt-upload-accepted.md), [KB13](bugs/bug-KB13-new-value-unreadable.md), [RS3](bugs/bug-RS3-interrupted-clone-refuses-its-origin.md),
[SM7](bugs/bug-SM7-uncertain-refusal-beside-an-empty-server.md), [SM10](bugs/bug-SM10-download-panics.md), [SM13](bugs/bug-SM13-partial-push-over-a-corrupt-upload.md),
[TC6](bugs/bug-TC6-full-disk-of-the-clone.md), [TL1](bugs/bug-TL1-switch-to-split-head.md), [TP1](bugs/bug-TP1-resumed-push-never-ends.md),
[TP5](bugs/bug-TP5-upload-of-earlier-release.md), [UC4](bugs/bug-UC4-last-usable-server-times-out.md), [UF3](bugs/bug-UF3-clone-reconfigures-used-clone.md),
[WC4](bugs/bug-WC4-ref-inside-an-unsaved-range.md), [YL4](bugs/bug-YL4-refused-tag-hides-the-saved-one.md), [YT4](bugs/bug-YT4-interrupted-clone-has-no-keys.md)

### Commands, the watcher and all others (20)

[CL6](bugs/bug-CL6-restore-in-place.md), [CL9](bugs/bug-CL9-watcher-bad-environment.md), [TL2](bugs/bug-TL2-tag-hides-remote-branch.md),
[TL3](bugs/bug-TL3-diff-lists-pulled-keys.md), [TL4](bugs/bug-TL4-linked-working-directory.md), [TL7](bugs/bug-TL7-json-after-failed-get.md),
[VL2](bugs/bug-VL2-restore-prefix-of-unchanged-key.md), [WF2](bugs/bug-WF2-named-key-hides-a-prefix.md), [XL7](bugs/bug-XL7-failed-output-hides-a-commit.md),
[XL9](bugs/bug-XL9-watcher-ignores-a-changed-link.md), [XL10](bugs/bug-XL10-watcher-forgets-a-left-branch.md), [XL11](bugs/bug-XL11-parent-of-a-linked-directory.md),
[XT6](bugs/bug-XT6-left-branches-delay-the-watcher.md), [XU2](bugs/bug-XU2-left-branch-misses-the-working-server.md), [XU9](bugs/bug-XU9-exit-6-stops-the-pushes-of-left-branches.md),
[YF5](bugs/bug-YF5-merge-between-two-late-commits.md), [YH3](bugs/bug-YH3-early-commit-lists-every-merge.md), [YL3](bugs/bug-YL3-wrong-clock-hides-merges.md),
[YL8](bugs/bug-YL8-pattern-matches-a-hidden-tag.md), [YS2](bugs/bug-YS2-watcher-misses-switches-in-an-outage.md)

### Local store (18)

[CL3](bugs/bug-CL3-paused-writer-blocks-transfers.md), [KB19](bugs/bug-KB19-both-manifests-corrupt.md), [KB20](bugs/bug-KB20-graph-sigbus.md),
[LB4](bugs/bug-LB4-store-again.md), [LB13](bugs/bug-LB13-failed-command-has-committed.md), [LB14](bugs/bug-LB14-repeated-put-not-durable.md),
[O15](bugs/bug-O15-unreferenced-local-object.md), [ST4](bugs/bug-ST4-unreadable-side-file.md), [TG11](bugs/bug-TG11-lock-deleted-during-commit.md),
[TH1](bugs/bug-TH1-paused-in-internal-lock.md), [TH3](bugs/bug-TH3-deleted-write-lock.md), [TL13](bugs/bug-TL13-watcher-after-failed-sync.md),
[TL14](bugs/bug-TL14-deleted-pack.md), [TL15](bugs/bug-TL15-deleted-lock-file.md), [TW3](bugs/bug-TW3-late-pack-write.md),
[XL5](bugs/bug-XL5-failed-write-keeps-the-disk-full.md), [XN7](bugs/bug-XN7-restarted-watcher-keeps-the-disk-full.md), [XT7](bugs/bug-XT7-partial-write-is-not-counted.md)

### Commit ownership, for `--exclude` and `revert` (17)

[MG11](bugs/bug-MG11-exclude-misses-tagged-commit.md), [MG16](bugs/bug-MG16-exclude-after-outage.md), [MG19](bugs/bug-MG19-revert-of-unfetched-owner.md),
[TM8](bugs/bug-TM8-exclude-after-server-replacement.md), [TN5](bugs/bug-TN5-exclude-after-replacement.md), [TV7](bugs/bug-TV7-slow-clock-hides-the-owner.md),
[WG2](bugs/bug-WG2-exclusion-refused-after-a-replacement.md), [WG5](bugs/bug-WG5-lost-push-arrives-after-the-repair.md), [XM5](bugs/bug-XM5-exclusion-refuses-an-unfetched-commit.md),
[XN8](bugs/bug-XN8-exclusion-during-a-second-outage.md), [YL6](bugs/bug-YL6-exclusion-misses-an-unfetched-push.md), [YL11](bugs/bug-YL11-revert-ignores-a-renamed-remote.md),
[YM3](bugs/bug-YM3-revert-reads-a-backup-remote.md), [YM4](bugs/bug-YM4-exclusion-misses-an-unfetched-branch.md), [YN1](bugs/bug-YN1-revert-reads-no-remote.md),
[YN2](bugs/bug-YN2-backup-remote-refuses-a-revert.md), [YN6](bugs/bug-YN6-pattern-exclusion-during-an-outage.md)

### Pushes of several refs (17)

[LIM9](bugs/bug-LIM9-later-push-splits-partial-push.md), [PR4](bugs/bug-PR4-push-splits-the-push-of-a-stale-server.md), [SM4](bugs/bug-SM4-push-abandons-replication.md),
[TQ6](bugs/bug-TQ6-wait-for-replication-delays-save.md), [UP1](bugs/bug-UP1-stalled-server-splits-push.md), [UP2](bugs/bug-UP2-saved-group-blocks-pushes.md),
[UP3](bugs/bug-UP3-group-check-skips-retry-timeout.md), [UP5](bugs/bug-UP5-hung-writes-delay-replication.md), [UP6](bugs/bug-UP6-leader-splits-push.md),
[VC1](bugs/bug-VC1-diverged-group-blocks-sync.md), [WP5](bugs/bug-WP5-barrier-splits-a-push.md), [XC2](bugs/bug-XC2-earlier-entry-hides-a-group.md),
[XR4](bugs/bug-XR4-earlier-entry-counts-as-a-group.md), [YC1](bugs/bug-YC1-own-range-hides-a-group.md), [YC3](bugs/bug-YC3-clone-splits-its-killed-push.md),
[YQ2](bugs/bug-YQ2-undecided-group-blocks-a-lab.md), [YQ7](bugs/bug-YQ7-killed-push-is-still-split.md)

### Lazy clones (17)

[C7](bugs/bug-C7-lazy-clone-waits.md), [CL4](bugs/bug-CL4-lazy-exit-7.md), [CL5](bugs/bug-CL5-lazy-ambiguous-prefix.md),
[CL7](bugs/bug-CL7-offline-prefix.md), [CL17](bugs/bug-CL17-lazy-revert-takes-unsaved-value.md), [CT8](bugs/bug-CT8-lazy-diff-omits-cells.md),
[HC1](bugs/bug-HC1-empty-second-remote.md), [KB24](bugs/bug-KB24-lazy-clone-after-killed-writer.md), [KB39](bugs/bug-KB39-history-download-restarts.md),
[TC1](bugs/bug-TC1-lazy-push-sends-history.md), [TH2](bugs/bug-TH2-offline-hash-prefix.md), [TL5](bugs/bug-TL5-resumed-clone-stays-lazy.md),
[TL9](bugs/bug-TL9-lazy-branch-deletion.md), [TL10](bugs/bug-TL10-lazy-second-remote.md), [TL11](bugs/bug-TL11-history-commit-by-commit.md),
[WC2](bugs/bug-WC2-lazy-clone-skips-a-refused-upload.md), [XL8](bugs/bug-XL8-lazy-import-keeps-a-corrupt-record.md)

### Merge queue, sync (16)

[C2](bugs/bug-C2-sync-starves.md), [C5](bugs/bug-C5-split-merges-unrelated.md), [D5](bugs/bug-D5-refused-push-published.md),
[H7](bugs/bug-H7-staged-change-absorbed.md), [KB26](bugs/bug-KB26-slow-catch-up-holder.md), [KB34](bugs/bug-KB34-cancelled-offer-published.md),
[TC2](bugs/bug-TC2-slow-clock-starves.md), [TQ2](bugs/bug-TQ2-catch-up-lease-bypassed.md), [TQ3](bugs/bug-TQ3-slow-holder-releases-all-syncs.md),
[UC1](bugs/bug-UC1-conflicted-sync-has-published.md), [UC2](bugs/bug-UC2-late-offer.md), [UC3](bugs/bug-UC3-conflict-after-lost-entry.md),
[UC6](bugs/bug-UC6-hung-writes-delay-raced-sync.md), [UF4](bugs/bug-UF4-refused-sync-moves-branch.md), [WC1](bugs/bug-WC1-aged-split-is-never-merged.md),
[XL15](bugs/bug-XL15-cancelled-sync-reports-a-refusal.md)

### Transports, agent (15)

[CL12](bugs/bug-CL12-slow-server-never-used.md), [CL15](bugs/bug-CL15-local-path-hang.md), [CL16](bugs/bug-CL16-fileserver-timeout.md),
[D3](bugs/bug-D3-unsynced-root.md), [KB27](bugs/bug-KB27-short-connections.md), [KB29](bugs/bug-KB29-stopped-ssh-agent.md),
[KB31](bugs/bug-KB31-logins-that-sftp-completes.md), [SM8](bugs/bug-SM8-pieces-of-two-bytes.md), [TA4](bugs/bug-TA4-timeout-before-continuation.md),
[TA5](bugs/bug-TA5-late-bytes-defeat-continuation.md), [TA6](bugs/bug-TA6-lost-reply-restarts-short-pieces.md), [TH4](bugs/bug-TH4-clone-with-hung-disk.md),
[TH5](bugs/bug-TH5-slow-commands-while-a-server-hangs.md), [XC4](bugs/bug-XC4-pings-hide-a-lost-request.md), [XR2](bugs/bug-XR2-fsyncs-shrink-the-segments.md)

### Failed fsync (14)

[D1](bugs/bug-D1-failed-fsync-ignored.md), [D2](bugs/bug-D2-healing-before-remount.md), [KB14](bugs/bug-KB14-lost-fsync-reply.md),
[TA1](bugs/bug-TA1-continued-append-commits-a-late-write.md), [TA7](bugs/bug-TA7-late-fsync-hides-a-writeback-error.md), [TC5](bugs/bug-TC5-refused-push-ignores-fsync.md),
[TP7](bugs/bug-TP7-earlier-release-heals-failed-fsync.md), [TP10](bugs/bug-TP10-lost-fsync-reply-with-rival.md), [TP11](bugs/bug-TP11-fileserver-forgets-failed-fsync.md),
[TQ4](bugs/bug-TQ4-append-only-fsync-marker.md), [XC3](bugs/bug-XC3-sync-precedes-the-reply-to-a-failed-fsync.md), [YC2](bugs/bug-YC2-clone-forgets-a-failed-fsync.md),
[YP3](bugs/bug-YP3-remembered-fsync-outlives-a-repair.md), [YQ4](bugs/bug-YQ4-late-marker-ends-a-failed-fsync.md)

### Push dates, reflog (13)

[CT13](bugs/bug-CT13-partial-date-has-no-result.md), [H1](bugs/bug-H1-delayed-push-dated-early.md), [H8](bugs/bug-H8-reflog-order.md),
[O6](bugs/bug-O6-date-after-restore.md), [XC1](bugs/bug-XC1-slow-reply-dates-a-push-early.md), [XL13](bugs/bug-XL13-month-ago-overflows.md),
[XO3](bugs/bug-XO3-unnoticed-restore-leaves-no-gap.md), [XV1](bugs/bug-XV1-restore-is-noticed-after-two-pushes.md), [XV2](bugs/bug-XV2-complete-backup-leaves-a-gap.md),
[XV3](bugs/bug-XV3-deleted-cursor-extends-a-gap.md), [YL7](bugs/bug-YL7-posix-zone-is-read-as-utc.md), [YO2](bugs/bug-YO2-snapshot-with-an-old-marker.md),
[YP4](bugs/bug-YP4-copy-confirms-its-own-backup.md)

### Length record, rollback (8)

[C3](bugs/bug-C3-push-rolled-back.md), [C4](bugs/bug-C4-entry-always-torn.md), [KB9](bugs/bug-KB9-append-only-servers.md),
[KB11](bugs/bug-KB11-copied-clone-lock.md), [KB15](bugs/bug-KB15-truncate-after-restore.md), [KB25](bugs/bug-KB25-overload.md),
[O13](bugs/bug-O13-full-disk-blocks-rollback.md), [WP1](bugs/bug-WP1-rollback-reads-the-whole-record.md)

### Merge core (7)

[GR1](bugs/bug-GR1-shared-key-merge-time.md), [GR2](bugs/bug-GR2-recurring-conflict.md), [ML2](bugs/bug-ML2-legacy-and-escaped-name.md),
[ST1](bugs/bug-ST1-exponential-merge.md), [TM2](bugs/bug-TM2-nested-bases-panic.md), [TM5](bugs/bug-TM5-slow-merge-of-outdated-labs.md),
[TM7](bugs/bug-TM7-slow-merge-after-long-divergence.md)

### Benchmarks, fixtures (2)

[SM6](bugs/bug-SM6-delta-before-its-base.md), [SM11](bugs/bug-SM11-seeds-with-wrong-expectations.md)

### Found after release 0.4

[FP1](bugs/bug-FP1-status-misses-short-parts.md), [FP2](bugs/bug-FP2-highest-snapshot-version.md), [MV1](bugs/bug-MV1-unmarked-copy-gets-no-admission.md),
[RA1](bugs/bug-RA1-repeated-change-is-lost.md), [ZS1](bugs/bug-ZS1-corrupt-list-of-accepted-losses.md), [ZS2](bugs/bug-ZS2-discarded-commit-of-an-unsaved-upload.md)

### Found after release 0.5

[bugs/0.5/](bugs/0.5/) has these. Their ids are a series of their own, so some repeat those above.

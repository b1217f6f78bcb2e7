# The corrections of 0.4

This page says what is open, what is done, and what the testers found. Each bug has a file `bug-ID-*.md`. The testers and the reviewer were
models that wrote none of the code under test.

## Open

The README's [known issues](../README.md#known-issues) list every open bug with its expected failure. In the order to take them:

1. **Lost data:** KB14 and TP10 (an fsync whose reply is lost), TS5, TW3, and the rests of TS6, TQ1 and TW5.
2. **Wrong answers with a fix left to try:** TX1, TS7, TN5, MG19, H1, LIM9, D6, KB6, TG7, TG9, CT8 and CT13.
   [The review](fault-test-review.md#claims-that-no-fix-exists) says which claims of impossibility hold.
3. **Merges that get slower each day:** TV1 and GR1. A stored result for each fold of bases would end both, and replace the shortcut of ST1.
4. **Refusals and waits:** the other rows. TS1, TS2, TS4, TS7, TV7, TX2, TY1, TY3, TQ6 and one case of TQ5 are worse than in 0.3.
   The fixes that caused them stay, because the bugs that they removed were worse. Most follow an accepted loss of a commit, and need one
   rule for a history with a gap (KB12). No fix has been tried for TQ2, TQ5, TS7, TY1, TY3, TY5 or TA2 to TA5.

Not done:

- **Simulation seed 700004630 fails,** the only one of 700000000 to 700019999: after the healing, `verify` says that `heads/lab0` no longer has
  a commit, and advises a `sync`. It has not been analysed, so it may be a loss, a false alarm or a fault of the checker.
- No tester has seen the last fixes: TS3, TS6, TX3, TX5, TY4 and those of TW.
- The last tester of each area still found new bugs, many of them caused by the previous fix. The rules for file versions, equal edits,
  retained packs and `--accept-loss` need the next testers most.
- The tests of TR1, TR4, TR5 and TR7 were not seen to fail without their fixes. TQ4, a command in setup.md, has no test.
- No allowance of the simulation or of the history checker has been removed. The final code ran only 20,000 schedules.
- KB33 and KB39 share the test of KB25. The rest of KB18 and two races of `export` are limits in files.md without an expected failure.
- Two contradictions between pages are unsettled, and were not reproduced: whether `Sync` can move a branch despite a conflict, and whether a
  lazy `status` can download nodes.
- `bkv-bench codec`, `bytes` and `local` have not been run on 0.4.

## Done

Every bug that was known in 0.3 is fixed with a test that failed before, or is a known issue. Of the worst ones, KB14 is fixed only in
part, ST1 remains as TV1, and H2 as the rest of TQ1. The fixes of KB26 and TS1 were undone, because they caused TQ3 and TY2. Of the 128
scripts that showed the known bugs, only that of KB26 still fails. The 30 scripts of earlier releases pass.
[performance.md](../docs/performance.md#what-the-checks-of-04-cost) has the costs, and [fault-test-review.md](fault-test-review.md) the changed tests.

## The testers' finds

| tester of | finds |
|---|---|
| the core, with a checker of recorded requests | TC1 to TC6; TC3 is TL2, and TC4 is TL5 |
| the clients | TL1 to TL15 |
| the operator's tools | TO1 to TO9 |
| the merge fixes, four in turn | TM1 to TM9, TN1 to TN7, TV1 to TV8, TX1 to TX5 |
| the fixes of files, three in turn | TF1 to TF11, TG1 to TG11, TW1 to TW7 |
| the fixes of pushes and reports, two in turn | TP1 to TP14, TQ1 to TQ6 |
| the repair fixes, three in turn | TR1 to TR7, TS1 to TS7, TY1 to TY5 |
| the fixes of hangs | TH1 to TH5 |
| continued appends | TA1 to TA5 |

The testers' scripts are not in the repository. Each find is a Go test instead.

## Leads

None of these is a confirmed find.

Repair:

- In one generated history, `--accept-loss` split `main` between the servers. It repeated, but has not been minimised.
- After an accepted loss: restoring both backups makes `repair` exit 8; the reflog lists pushes twice; `remote status` exits 8 for one
  maintenance pass; and a tag with a lost value becomes an empty commit.
- Backups omit `buckets/`, which holds the accepted losses and the protections of TO4 and TO8.
- If an unsaved push has an incomplete ancestor, only the intact values of its head survive. If an upload loses its header and a tree node, a
  refill may omit the values below that node.
- `ReadForcedMoves` replays the whole length record for an undecided head. Concurrent writers of `requested-commits` are untested.
- An interrupted full repair hashes from the start again. On an append-only server, a corrupt `format` makes `repair` exit 1.

Pushes:

- With every append forced to be continued, simulation seed 982 once reported a missing object. That is unexplained. After the fix of
  TA1, seeds 900 to 1,099 pass with that change.
- TA1 may be possible without a late request where `close` consumes the writeback error.
- A leader of 0.3 may ignore the token of KB34. The lenient replay of a corrupt record may accept a refused push.
- The wait of LIM9 took 21 s for a tiny backlog. Healing of a long entry that is torn over SFTP is untested.
- Planning `push --tags` is quadratic. Connections that are cut after 30 KB gave exit 6 over OpenSSH.

Merges:

- After ordinary outages, `--exclude` and `revert A..B` refused in all three recorded loads, although the exclusions were harmless.
- 54 of 849 criss-cross merges, all of three heads, conflict where 0.3 merged. Nobody has checked that each is necessary.
- `prefer` cannot settle a conflict of equal edits. That check is untested after a section is renamed.
- `union` with an emptied side drops the final newline. A revert undid another lab's equal move of a line, in a unit test.
- The generated resolutions include no column or preamble. The model's `hasReplacedField` follows the implementation, and
  `commit_owners.txtar` cannot catch a false refusal.

Clones:

- A lazy `status` counts too few commits on a branch that was never pushed. Root's `get` and `ls` exit 1 in another user's lazy clone.
- In an offline lazy clone, `import --force` may wait for the retry timeout. A deletion that `export --delete` finds already done gets no origin.
- A long import of 0.3 writes no heartbeat. A clone into an existing directory still waits for a hung disk.
- A clone that is interrupted and then used stays marked as cloning. Importing 2.5 million commits took 1.3 GiB.

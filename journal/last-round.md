# The corrections of 0.4

This page says what is open, what is done, and what the testers found. Each bug has a file `bug-ID-*.md`. The testers and the reviewers were
models that wrote none of the code under test.

## Open

The README's [known issues](../README.md#known-issues) list the open bugs with their expected failures. In the order to take them:

1. **The failing seeds** [below](#the-simulation).
2. **Lost data or wrong answers with a fix left to try,** by [the review](fault-test-review.md): KB14, TS5, UW2, TN5, MR4, and the deleted key of KB18.
   A refusal is safe for the last four.
3. **Waits and refusals:** the other rows. No fix has been built for GR1, GR2, KB33, TO1 or the rest of UO7.

Not done:

- The latest testers still found new bugs, and half of them came from earlier fixes. The operator's tools had thin coverage: no load, SFTP or kills.
- No allowance of the simulation or of the history checker has been removed.
- The storms have not been repeated since pushes append receipts. `bkv-bench codec`, `bytes` and `local` have not been run on 0.4.
- The scripts of 0.1 and 0.2, `make install`, `make demo` and the tests on 2 cores have not been repeated on the newest code.

## Done

Every bug that was known in 0.3 is fixed with a test that failed before, or is a known issue.
[performance.md](../docs/performance.md#what-the-checks-of-04-cost) has the costs, and [fault-test-review.md](fault-test-review.md) the changed tests.

Recorded loads with kills, pauses, partitions and disk faults showed no lost save: 96,299 commands with 9,775 faults, and at 5c5f486 16,382 with 619,
also with emulated power loss. The last checker omits the promises of the groups S, V, U, G and E, and most of I and R.

## The simulation

About 1 schedule in 15,000 failed among the seeds from 900000000 up. A seed replays only at its commit. The analysed ones are the bugs SM3 and higher.
These have not been analysed:

| seed | commit | failure |
|---|---|---|
| 900352414, 900382788 | e146d16, 096caf7 | a value that the model does not expect, like that of 900255089 at fb5325c, whose commit `--accept-loss` created |
| 900351090 | e146d16 | a command of the recovery fails on a lost, unsaved tag |

## The testers' finds

| tester of | finds |
|---|---|
| the core, with a checker of recorded requests, four in turn | TC1 to TC6 (TC3 is TL2, and TC4 is TL5), UC1 to UC6, VC1, WC1 to WC4 |
| the clients, four in turn | TL1 to TL15, UL1 to UL9, VL1 to VL7, WL1 to WL14 |
| the operator's tools, four in turn | TO1 to TO9, UO1 to UO7, VO1, WO1 to WO3 |
| the merge fixes | TM1 to TM9, TN1 to TN7, TV1 to TV8, TX1 to TX5, UM1 to UM4 |
| the fixes of files | TF1 to TF11, TG1 to TG11, TW1 to TW7, UW1, UW2 |
| the fixes of pushes and reports | TP1 to TP14, TQ1 to TQ6, UP1 to UP6 |
| the repair fixes, and accepted losses | TR1 to TR7, TS1 to TS7, TY1 to TY5, UG1 to UG6 |
| server identity | UI1 |
| the fixes of hangs | TH1 to TH5 |
| continued appends | TA1 to TA5 |

The testers' scripts are not in the repository. Each find is a Go test instead.

## Leads

None of these is a confirmed find.

Repair:

- In generated histories, `--accept-loss` once split `main` between the servers, once was unfinished after 280 s, and twice exited 8. Three later syncs
  exited 8. `log --key` exits 8 across a gap.
- After an accepted loss, the reflog lists pushes twice, and a tag with a lost value becomes an empty commit.
- If an upload loses its header and a tree node, a refill may omit the values below that node.
- `ReadForcedMoves` replays the whole length record for an undecided head. Concurrent writers of `requested-commits` are untested.
- An interrupted full repair hashes from the start again. On an append-only server, a corrupt `format` makes `repair` exit 1, and an abandoned pack
  does that to `maintain` of earlier releases.
- Each failed `maintain` or `repair` on a nearly full server starts a new pack.
- Untested: a killed `repair` or `remote upgrade` beside watchers of earlier releases; a full disk during `--accept-loss`; the append-only procedure over SFTP.

Pushes:

- TA1 may be possible without a late request where `close` consumes the writeback error.
- A leader of 0.3 may ignore the token of KB34. The lenient replay of a corrupt record may accept a refused push.
- `usesEntryCopies` is decided once for each connection. `Cancel` may return `Confirmed`.
- Healing of a long entry that is torn over SFTP is untested. Planning `push --tags` is quadratic.
- No load has had two labs push the same group of branches.

Merges:

- After ordinary outages, `--exclude` and `revert A..B` refused in three recorded loads, although the exclusions were harmless.
- 54 of 849 criss-cross merges, all of three heads, conflict where 0.3 merged. Nobody has checked that each is necessary.
- `union` conflicts on appended `Run N started`, `gain:`, `result:` records in 251 of 320 histories, as in 0.3.
- `prefer` cannot settle a conflict of equal edits.
- The generated resolutions include no column or preamble. The journal files of TM3, TN1, TN3, TV2, TV3 and TX5 describe code that was later replaced.

Clones:

- A lazy `diff` exits 8 if both servers' directories are missing.
- In an offline lazy clone, `import --force` may wait for the retry timeout. A file that `--exclude` skips gets no unknown version in a restored clone.
- After an import, an export elsewhere and a `reset`, importing the new file again exits 9, against the table in files.md.
- After `set-url`, `status` counts every commit as unsaved, and `sync` warns of a commit that it then saves.
- Importing 2.5 million commits took 1.3 GiB.

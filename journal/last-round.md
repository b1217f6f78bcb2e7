# The corrections of 0.4

This page says what is open, what is done, and what the testers found. Each bug has a file `bug-ID-*.md`. The testers and the reviewers were
models that wrote none of the code under test.

## Open

The README's [known issues](../README.md#known-issues) list the open bugs with their expected failures. In the order to take them:

1. **Lost data or wrong answers with a fix left to try:** TA7, KB14, TN5, MR8, WM3, WM6, WM9, WM10 and KB18.
2. **Waits and refusals:** the other rows. No fix has been built for GR1, GR2, TO1 or the rest of UO7.
3. **The [leads](#leads).**

Not done:

- The latest testers still found new bugs: 21 in the product, and 28 in the newest fixes, of which 16 were regressions. The fixes of UP5 and UI1 were undone for that.
- No tester has tried the fixes of those 28 (WG, WM, WP, WR and WS), of WC2, GP5, GP6 or SM12.
- No allowance of the simulation or of the history checker has been removed.
- The storm of syncs has not been repeated since pushes append receipts. `bkv-bench codec`, `bytes` and `local` have not been run on 0.4.
- The million schedules are not complete, and 200,000 have not followed the last change of the protocol. The whole suite has not been repeated on 2 cores.

## Done

Every bug that was known in 0.3 is fixed with a test that failed before, or is a known issue.
[performance.md](../docs/performance.md#what-the-checks-of-04-cost) has the costs, and [fault-test-review.md](fault-test-review.md) the changed tests.

Recorded loads with kills, pauses, partitions and disk faults showed no lost save: 96,299 commands with 9,775 faults, and at 5c5f486 16,382 with 619,
also with emulated power loss. The last checker omits the promises of the groups S, V, U, G and E, and most of I and R.
Nor did 50,694 commands over HTTP at d8cada5, or 11,532 over OpenSSH with 533 faults at de45bce, beside two runs with emulated power loss.
The 30 scripts of 0.1 and 0.2 pass at d8cada5, and the 128 of 0.3 at a6c8294.

## The simulation

The seeds from 900000000 up have run on the newest commit of their time. A seed replays only at its commit. The analysed ones are the bugs SM3 and higher.
From 900550000 to 900780000, eight failed: six with the violation of SM12, all before its fix, one by SM8 before its fix, and one by UO7. [SM11](bug-SM11-seeds-with-wrong-expectations.md) has the diagnoses.

## The testers' finds

| tester of | finds |
|---|---|
| the core, with a checker of recorded requests, four in turn | TC1 to TC6 (TC3 is TL2, and TC4 is TL5), UC1 to UC6, VC1, WC1 to WC4 |
| the clients, four in turn | TL1 to TL15, UL1 to UL9, VL1 to VL7, WL1 to WL14 |
| the operator's tools, four in turn | TO1 to TO9, UO1 to UO7, VO1, WO1 to WO3 |
| the merge fixes | TM1 to TM9, TN1 to TN7, TV1 to TV8, TX1 to TX5, UM1 to UM4, WG2, WG5, WM1 to WM11 |
| the fixes of files | TF1 to TF11, TG1 to TG11, TW1 to TW7, UW1, UW2, WG1, WG3, WG4 |
| the fixes of pushes and reports | TP1 to TP14, TQ1 to TQ6, UP1 to UP6, WP1 to WP5 |
| the repair fixes, and accepted losses | TR1 to TR7, TS1 to TS7, TY1 to TY5, UG1 to UG6, WS1 to WS3 |
| server identity | UI1, WR1 to WR4 |
| the fixes of hangs | TH1 to TH5 |
| continued appends | TA1 to TA5 |

The testers' scripts are not in the repository. Each find is a Go test instead.

## Leads

None of these is a confirmed find.

Repair:

- In generated histories, `--accept-loss` once split `main` between the servers, once was unfinished after 280 s, and twice exited 8. Three later syncs
  exited 8. `log --key` exits 8 across a gap.
- If an upload loses its header and a tree node, a refill may omit the values below that node. In 700 seeds with destroyed headers, no server lacked an object
  of an intact commit. In one of them, a full clone met a corrupt object that the accepted losses did not list, and its `status` then said `saved: false`.
  Four of 3,500 more ended with exit 8, for causes that are not established: `--accept-loss` itself, for the operator's earlier head behind a gap; a later replacement
  of a server; and `remote status` or `verify` after a lab had pushed a discarded head back. That variant, which is not in the repository, makes
  `checkAcceptedLoss` zero the header of each slice with a destroyed record, and of some others.
- `ReadForcedMoves` replays the whole length record for an undecided head. Concurrent writers of `requested-commits` are untested.
- An interrupted full repair hashes from the start again. On an append-only server, a corrupt `format` makes `repair` exit 1, and an abandoned pack
  does that to `maintain` of earlier releases.
- Each failed `maintain` or `repair` on a nearly full server starts a new pack.
- `--accept-loss` in a lazy clone once exited 8 on a second lost head of `main`.
- A `maintain` that named a retired peer once marked the healthy server as stale, after both were restored.
- After a discarded head's ancestors return, plain `repair` in its lazy author exits 0 without restoring it. `--accept-loss` does restore it.
- Untested: a killed `repair` or `remote upgrade` beside watchers of earlier releases; a full disk during `--accept-loss`; the append-only procedure over SFTP.

Pushes:

- TA1 may be possible without a late request where `close` consumes the writeback error.
- A leader of 0.3 may ignore the token of KB34. The lenient replay of a corrupt record may accept a refused push.
- `usesEntryCopies` is decided once for each connection. `Cancel` may return `Confirmed`.
- Healing of a long entry that is torn over SFTP is untested. Planning `push --tags` is quadratic.
- If a server starts an epoch around a push, `status` may say `saved: false` after exit 0, as the manual states for every new epoch. A `repair` before
  each of a push's 13 requests to the second server did not show it.
- `remote status` and `verify --quick` search `lengths` without a bound for the last entry of a pack with an unfinished push. By reading, the
  search ends at that entry, and reads the record once at most. A bound would hide a loss.
- `Sync` of the Go API returned `ErrRefused`, probably after a cancellation.

Merges:

- After ordinary outages, `--exclude` and `revert A..B` refused in three recorded loads, although the exclusions were harmless.
- 54 of 849 criss-cross merges, all of three heads, conflict where 0.3 merged. Nobody has checked that each is necessary.
- `prefer` cannot settle a conflict of equal edits.
- The generated resolutions include no column or preamble. The journal files of TM3, TN1, TN3, TV2, TV3 and TX5 describe code that was later replaced.

Clones:

- A lazy `diff` exits 8 if both servers' directories are missing.
- A commit that is dated in the future may make the monitoring check pass. A `set-url` by an earlier release keeps no evidence of saved heads.
- Importing 2.5 million commits took 1.3 GiB.

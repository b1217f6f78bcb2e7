# The corrections of 0.4

This page says what is open, what is done, and what the testers found. Each bug has a file `bugs/bug-ID-*.md`. The testers and the reviewers were
models that wrote none of the code under test.

## Open

The [known issues](../docs/known-issues.md) list the open bugs with their expected failures. In the order to take them:

1. **Lost data or wrong answers with a fix left to try.** No fix was tried for YQ5, YP4, YP5, YS5, the rests of XS5, YL4 and YQ4, or the shapes that WM3 and WM10 have
   gained. Fixes of YC3, PR4, TA7, the rest of XC2, TN5 and XL1 were built and dropped. KB14 and YG5 belong here too.
2. **Those whose files argue that no fix is possible.** A reviewer accepted that for MR8, and in part for UI1, WM3 and WM10. TS5 and XM6 are only costly.
   KB18 belongs here too.
3. **Waits and refusals:** the other rows. No fix has been built for GR1, TO1, GP15, GP16, YP1, YQ6, YN8 or the rest of UO7, and that of GR2 only in a model.
   YF2, YH3, YN2, XV3 and parts of XT2, XN3, XT5, XV2, YP2 and YP3 are regressions of fixes that removed a worse bug.
4. **The [leads](#leads).**

Not done:

- The latest testers still found new bugs: 25 in the product, and 62 in recent fixes, of which over half were regressions.
- No tester has tried the fixes of YT1 to YT4.
- YF4, YN5, WM11 and the undone fix behind YH1, YH2 and YH6 have no Go test of their own.
- `bkv-bench codec`, `bytes` and `local` have not been run on 0.4.
- This page records no run of 200,000 schedules after the last change of `repair`.

## Done

Every bug that was known in 0.3 is fixed with a test that failed before, or is a known issue.
[performance.md](figures-of-formats-1-and-2.md#what-the-checks-of-04-cost) has the costs, and [fault-test-review.md](fault-test-review.md) the changed tests.

Recorded loads with kills, pauses, partitions and disk faults showed no lost save: 96,299 commands with 9,775 faults, and at 5c5f486 16,382 with 619,
also with emulated power loss. The last checker omits the promises of the groups S, V, U, G and E, and most of I and R.
Nor did 50,694 commands over HTTP at d8cada5, or 11,532 over OpenSSH with 533 faults at de45bce, beside two runs with emulated power loss.
At 86d6ed6, 38,450 more, mostly over OpenSSH and with mixed releases, wrong clocks and failed fsyncs, lost no save on a pair. A single server showed XC3.
At 4d7308f, 19,660 over OpenSSH raised 9 violations, which their tester traced to the limits LIM2, LIM4 and LIM9.
At dd58e91, 65,536 showed YC1 and no lost save. Over OpenSSH, 17,009 at 39c4a55 and 5,467 at d361ecb raised no violation.
The 30 scripts of 0.1 and 0.2, and the 128 of 0.3, pass at d361ecb. `make test` passes on 2 cores at 86d6ed6, in 33 minutes on a loaded machine.
[allowances.md](allowances.md) says which allowances of the checkers are gone.

## The simulation

The seeds from 900000000 up have run on the newest commit of their time. A seed replays only at its commit. The analysed ones are the bugs SM3 and higher.
From 900550000 to 900780000, eight failed: six with the violation of SM12, all before its fix, one by SM8 before its fix, and one by UO7. [SM11](bugs/bug-SM11-seeds-with-wrong-expectations.md) has the diagnoses.
From there to 901020000, 49 failed through a regression of `remote upgrade` that 9d88685 has fixed, and one through GP14.
From there to 901260000, three failed. 901133517 is SM13, and the trace of 901158066 looks like UO7. In 901178258, a pack keeps 610 bytes that the checker takes for
uncommitted, after bit rot has hit their entry in `lengths`. A checkpoint probably still commits them, so that the check is wrong, but that is not confirmed.

## The testers' finds

| tester of | finds |
|---|---|
| the core, with a checker of recorded requests, six in turn | TC1 to TC6 (TC3 is TL2, and TC4 is TL5), UC1 to UC6, VC1, WC1 to WC4, XC1 to XC5, YC1 to YC3 |
| the clients, six in turn | TL1 to TL15, UL1 to UL9, VL1 to VL7, WL1 to WL14, XL1 to XL15, YL1 to YL11 |
| the operator's tools, six in turn | TO1 to TO9, UO1 to UO7, VO1, WO1 to WO3, XO1 to XO5, YO1 to YO10 |
| the merge fixes | TM1 to TM9, TN1 to TN7, TV1 to TV8, TX1 to TX5, UM1 to UM4, WG2, WG5, WM1 to WM11 |
| the fixes of files | TF1 to TF11, TG1 to TG11, TW1 to TW7, UW1, UW2, WG1, WG3, WG4 |
| the fixes of pushes and reports | TP1 to TP14, TQ1 to TQ6, UP1 to UP6, WP1 to WP5 |
| the repair fixes, and accepted losses | TR1 to TR7, TS1 to TS7, TY1 to TY5, UG1 to UG6, WS1 to WS3 |
| server identity | UI1, WR1 to WR4 |
| the fixes of hangs | TH1 to TH5 |
| continued appends | TA1 to TA5 |
| later fixes of remotes, three in turn | XP1 to XP7, XR1 to XR5, XS1 to XS5 |
| later fixes of merges and clients, three in turn | XM1 to XM6, XN1 to XN8, XT1 to XT8 |
| the last fixes | XU1 to XU9, XV1 to XV5, YS1 to YS7 |
| the fixes that followed, of clients and merges | YF1 to YF8, YH1 to YH7, YM1 to YM6, YN1 to YN9 |
| those of remotes | YR1 to YR4, YG1 to YG5, YP1 to YP6, YQ1 to YQ7 |
| the final corrections | YT1 to YT4 |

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
- A full clone's `repair` that restores 300 accepted losses took over 60 s on a loaded machine.
- By reading, a corrupt pending offer behind a gap of `lengths` can require `--accept-loss`, and one whose cancellation is in a second gap can get the branch.
- On a pair, two random runs of salvage left a sync that had exited 4 in `main`, probably XS5. In one run of `--accept-loss`, a key of `main` stayed unreadable.
- Untested: the rollback of a copy whose source has undetected corruption; a backup that already has `packs/restored`; a killed `repair` or `remote upgrade` beside watchers of earlier releases; a full disk during `--accept-loss`; the append-only procedure over SFTP.
- `remote upgrade` can exit 0 with a server at format 1, if that is restored meanwhile. If only one of two restored servers gets `packs/restored`, a date can give an old value.
- A routine pass of the scrub, or a wrong clock, may end a clone's finding early. `exchangeStates` leaves the findings and the remembered fsync failure with their URLs.

Pushes:

- A push behind a missed push of several refs takes 11 to 22 s on idle servers. A lab that gets a partial push's commit through another branch can split that push in an outage.
- TA1 may be possible without a late request where `close` consumes the writeback error.
- A leader of 0.3 may ignore the token of KB34. The lenient replay of a corrupt record may accept a refused push.
- `usesEntryCopies` is decided once for each connection. `Cancel` may return `Confirmed`.
- Healing of a long entry that is torn over SFTP is untested. Planning `push --tags` is quadratic.
- If a server starts an epoch around a push, `status` may say `saved: false` after exit 0, as the manual states for every new epoch. A `repair` before
  each of a push's 13 requests to the second server did not show it.
- `remote status` and `verify --quick` search `lengths` without a bound for the last entry of a pack with an unfinished push. By reading, the
  search ends at that entry, and reads the record once at most. A bound would hide a loss.
- `BRANCH@{DATE}` twice gave the older head while the only server with a partial push was out of service.
- `ChangeURLs` may reuse outdated state of deferred history when a clone returns to an earlier URL. `push tags/NAME` exits 7.

Merges:

- After ordinary outages, `--exclude` and `revert A..B` refused in three recorded loads, although the exclusions were harmless.
- 54 of 849 criss-cross merges, all of three heads, conflict where 0.3 merged. Nobody has checked that each is necessary.
- Appends to very short logs such as `INFO:` conflict in 6 to 13% of generated merges.
- `SEP=,` escapes the check of the delimiter. A local branch named `origin/lab/17` matches `origin/lab/*`.
- `prefer` cannot settle a conflict of equal edits.
- The generated resolutions include no column or preamble.

Clones:

- A lazy `diff` exits 8 if both servers' directories are missing.
- A file of mode 0644 whose ACL denies one user does not close `.bkv`. `heads/main@{DATE}` and `log A...B` exit 7. A lazy clone can remove `origin` once it has an empty remote.
- A `set-url` by an earlier release keeps no evidence of saved heads.
- A clone of 0.2 or 0.3 that has never pushed says `saved: false` until its first `sync`. `verify` leaves its inventory in `TMPDIR` after SIGHUP.
- Importing 2.5 million commits took 1.3 GiB.

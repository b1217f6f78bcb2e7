# Independent review of self-healing

The reviewer, a model, wrote none of the code. The method was to read it, write a test for each suspicion, and
fix only what that test confirmed. A `*` marks a case that was also reproduced with the real binaries.

## Faults found

| fault | cause | fix |
|---|---|---|
| \* `repair` exits 0, and the server cannot be cloned. | A pack was lost while the repair wrote it. The next append noticed that, but also gave the file its size back, and the step restarted without a record of the loss. | Any loss during a copy replaces the epoch's stale flag, so a new epoch hashes everything. |
| Of two concurrent repairs, one returns the server to service without a pack. | The other had accepted the short pack in the same epoch, after the first had completed its pass. | A short pack after the start of a pass starts a new epoch. |
| Replication moves a ref to an incomplete closure. | A push that reuses a part of an interrupted one was indexed as the holder of every commit in that part. `repair.md` had warned of this. | A slice holds only its own commits, its heads, and their ancestors. |
| \* Maintenance moves a ref backwards, and drops six readable partial pushes. | It started an epoch on a record that was corrupt before its checkpoint, before it had replicated. | The other server gets every head first. |
| \* An unreadable sector makes `maintain` and `repair` exit 6 for ever. | EIO counted as an outage. Reproduced with `strace -e inject` on the file server. | `ErrUnreadable`. After 7 attempts an immutable read ends there, and the slice is substituted. |
| \* That also stopped replication in both directions. | The routine scrub ran first, and its error ended the step. | It runs last. |
| \* One small lost pack doubles the server: 151,591 to 302,851 bytes. | Without a replication cursor, a quote from before an earlier repair looked like a restore at offset 0. | Quotes from before the last epoch with commits are ignored. |
| Scrubbing never repairs a corrupt header of a part. | Only the step that met the header knew of it, and the holder came in a later step. | The check of a suspect slice reads its header. |
| \* The memory of `repair` grows with the remote. | It kept an entry for every hashed slice. | One batch is kept. With 1 million slices: 403 and 404 MiB before, 207 and 147 MiB after. |
| A cursor file with a valid digest starts an endless copy, stops scrubbing, or makes a repair append undecodable epochs. | `RestoreEpoch`, `StepBytes` and the reserved epoch had no bounds. | They are bounded. |
| `verify --quick` calls an emptied disk "file does not exist". | The error of a listing was passed on. | It is reported as a loss. |

For EIO, two other fixes were rejected on paper. To call any read that keeps failing corrupt would make a bad link
copy intact data. To let the file server return zeros would hide entries of the length record during a transient error.

The first version failed its own test in some runs. A clone repeated a coalesced read, and so warned of intact slices
behind the bad sector. The second attempt now reads each slice by itself.

Wrong guesses: `--accept-loss` with both servers stale works in one command. Steps that stop as early as they can
still finish, in 60 seeds of three losses each. A header cannot cause a panic: its lengths are bounded, and it has a digest.

## Left open

- \* One object without any copy keeps all of its descendants off a new disk, also after `--accept-loss`. The first
  release does the same. That went to the lead as a design decision.
- By reading only: after `errPlanTooLarge`, each bounded step starts again at offset 0, since the newer cursor stays.
- An unreadable sector in `lengths` or `format` still counts as an outage.
- If a client is killed between an append that hides a short pack and its check, only scrubbing finds the loss.
- A late entry that ends a repair can clear the stale flag of a backup taken during that repair. The other server's
  record shows that loss, and a read of the one server exits 5, as after any restore.

## The first release on a healed server

64 random losses of ten kinds were healed by the new build. The old one then ran clone, lazy get, sync, maintain, status,
verify and sometimes repair. It gave no wrong value, and took no server out of service except in its own repair. It knows no
substitutes, so after a lost pack, header or entry its `verify` exits 8 and its clones may warn. Its `repair` then copies
the dependent history once, and the new build accepts the result.

## Changed fault tests

| change | as strict? |
|---|---|
| Two repair tests no longer expected epoch 1. | No: any number of epochs passed. They now expect exactly 2. |
| A restored server's clone may cost as many requests as the source's, instead of 20. | Weaker, and right: slices are no longer merged. The equality of bytes stays. |
| The auditor uses `IsStale`. | Yes. It exempts only a fence's mark, and `TestPushCompletesTheEpochOfAKilledRepair` checks that the mark goes. |
| `killsBackgroundSteps` in `TestLateEndOfARepairDoesNotClearANewerMark`. | Yes, its assertions are unchanged. But it passes if any `restored` entry clears any mark. The new late fence test does not. |
| `TestSealIsReadAgainAfterItsNote` permits a truncate after an epoch. | Yes. It fails without the note, and without the second read. |
| The two I2 mutations. | Yes. They make the same faults, and expect the same messages. |
| `TestSilentConnectionIsReplaced` became two tests. | Stricter for reconnecting, but the cancellation of a blocked append was lost. It has a test again. |
| The manifest tests remove the copy first. | Yes. That is the old situation, and new tests cover the copy. |
| `TestLazyClonesPushAfterLosingEachOthersPartialPushes`. | Stricter: the first push must be saved. |
| The date property test. | No: it accepted an ambiguity for every past date. 220 of 553 are resolved, and a third is now required. |
| The fixtures accepted any `ErrPartial` from a clone. | No. `cloneFrom` now requires it exactly when a URL is left out, and `cloneLazily` accepts it only for corruption. |
| `AllowPartial` in the simulation, and exit 5 in the scripts. | Yes. The option gives the earlier behaviour, and the scripts check the exact code. |
| `pullBranches` accepts `ErrNotFound`. | Yes. It then checks that no matching branch was saved. |
| The short pack test runs `maintain` without the other server. | Yes. It fails without the sweep's check. |

The control script passes with `--allow-partial` on its two clones of one URL, and no other change.

## Does each case have a test that fails without its fix?

Each fix was removed with `go test -overlay`. H1 to H10, L1 to L10, V1 to V3, A2 to A6, B2 and B4 to B7 now each fail a test.
H7, H9, A4, A5, a late fence and a provisional fence have new ones. The test of B6 passed without its fix, because its
fixture replaced the clock in question. B2, and the trigger of L3, have two guards each, and fail only without both.

The control script's late checkpoint and manifest, and its deleted index run, have new tests too. They had no fix to remove.

# KB13: a push exits 0, and no server can return the new value

**Found** by the review of the design.

**Showed as** exit 8 from `get` in a new clone. One byte of an older version was corrupt on every server, and the new value needed it: as
the base of a delta, through a reuse path, or as an unchanged chunk. A byte of the clone's own interrupted upload did the same.

**Cause.** A push relied on bytes that it had neither sent nor read.

**Fix.** A push sends or reads back every byte of each value that it changes ([architecture](../../docs/architecture.md#every-byte-of-a-changed-value)).
That covers dependents, reuse paths, resumed parts, refused uploads, and the commits of interrupted and partial pushes. It replaces
`ancestorCheck`, which guessed from the loss markers. A copy in uncommitted bytes does not count, as a rollback may remove it.

**Tests.** These failed before: `TestChangedValueIsReadableAlthoughAnOlderVersionIsCorrupt` (8 cases), the seeded
`TestEveryChangedValueIsReadableAfterRandomCorruption` (8 of 8 seeds), `TestFirstSavedPushReadsBackWhatEarlierPushesUploaded` (6 cases),
`TestResumedPushSendsTheObjectsOfACorruptPartAgain`, `TestUncommittedCopyIsNoBase`. `TestReadBackResumesOnConnectionsShorterThanAChunk` cuts
every read after 5,000 bytes. The script `d_new_value_unreadable_after_push.py` passes.

## Both ways, measured

A lazy clone appends 600 bytes to each file of random bytes and pushes to a pair of local directories, aged by 10,000 pushes and
maintained. These are KB for each server, as means of three pushes: sent / received / growth of the server.

| files | 0.3 | always send | always read back | chosen |
|---|---|---|---|---|
| 1 of 2 KB | 5.6 / 2.7 / 6.1 | 8.1 / 2.7 / 8.6 | 5.6 / 17 / 6.1 | send |
| 1 of 37 KB | 5.7 / 2.7 / 6.2 | 43 / 2.7 / 44 | 5.7 / 53 / 6.2 | send |
| 1 of 200 KB | 5.7 / 2.7 / 6.3 | 206 / 2.7 / 207 | 5.7 / 215 / 6.3 | read |
| 50 of 37 KB | 42 / 2.7 / 47 | 1,917 / 2.7 / 1,920 | 42 / 2,072 / 47 | read |
| 1 of 10 MB | 4.4 / 3.4 / 5.1 | 10,008 / 3.7 / 10,013 | 4.4 / 10,137 / 5.1 | read |
| rename of 50 of 37 KB | 4.6 / 3.4 / 5.4 | 1,855 / 3.2 / 1,857 | 4.6 / 1,931 / 5.4 | read |

Sending moves fewer bytes in the push: by 12 KB and 12 requests for the first lookup, and about 4 KB for each further object. A small
rename took 9 round trips with reading, and 5 with sending. Reading spares the server, and every pull, the whole value. So a push sends
below 128 KiB in all, and reads above.

**Cost.** An append to a large log downloads that log from each server. A killed push downloads its committed parts: 24 MB, killed at 60%,
moved 1.61 times their size, of which at most 1.15 were anything else. The first saved push after an outage downloads the clone's partial pushes.

**What remains.** If a version is lost on every server after its deltas were saved, those are lost with it, unless a clone has them.

## Changed tests

- `TestKilledPushResendsLittle` counted both directions against 1.15. The rule requires reading the resumed parts, so it now subtracts at most
  one read of the slices that were committed at the kill. All other bytes have the same limit.
- The mutation "send a delta without its base" now also hides the base from the read-back, which otherwise corrects it.
- The test fixtures and the simulation set `Sizes.ReadBack` to 1 or 600, since their small values would otherwise have no deltas or paths.
- `TestRenameTakesTheRoundTripsOfAnyPush` now holds only below the threshold, and is named so.

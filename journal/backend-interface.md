# One interface for a whole remote

## Problem

Format 3 replaces the push, the fetch, the comparison of the two servers, the offers and the healing. The code that survives
(the public API, `tracking`, `lazy`, `branchsync` and the scheduling of maintenance) read `remote.ServerState` directly, and
knew epochs, tokens and slices. It could not run on a second format, and the old protocol could not be deleted in one piece.

## Options

| where the interface is | for | against |
|---|---|---|
| A. One server: a `CommitLog`, a `PackStore` and a `Membership` in front of `remote.Server` (298 methods) | The logic of the pair would be written once. | That logic is replaced too: format 3 has equal addresses, snapshots instead of epochs, and no groups of refs. Nearly every caller of such an interface would be converted and then deleted. Not built. |
| B. The public API: a second implementation of `Fetch`, `Push` and `Sync` | No interface to design. | It would duplicate `tracking` and `lazy` (2,350 lines), whose rules protect the last copy of a commit and do not depend on the format. Not built. |
| **C. A whole remote, below `tracking`, `lazy` and the loop of a sync** | A format supplies only what depends on its files. | A session has about 30 methods, in eight interfaces by job. |

## Decisions within C

- **The loop of a sync stays above the interface.** Its counts of refusals and cancellations, and the exit code after a partial or
  uncertain push, are the same in each format. The catch-up lease, the early commit and the queue of offers are behind `BranchSync`.
- **The stored state of a remote belongs to the format.** Callers get `SeenState` (the last head on each server) and `SavedState`.
  Whether a head is saved depends on entries and epochs, so the format decides it.
- **Evidence is acknowledged.** `ForgetMissingHeads` and the callback of `RestoreLostHeads` let a format drop its evidence of a lost
  head only after `tracking` has stored that head, without showing what the evidence is.
- **A format is selected by failure.** An operation runs in the format that the clone has stored, and a `FormatError` selects
  another. A request that only detected the format would add a round trip to every command without a repository.
  An idle fetch from a local pair of format 3 took 52 requests without the stored format, and 44 with it. The first attempt is cancelled at
  once, since it would otherwise wait for a server that is down. A download by hash reads no `format` file, so a remote that a lazy clone had
  never contacted seemed to lack every object. It now reads that file before it reports an absence.
- **Aliases instead of renames.** `remote.Head` and about 30 other names are aliases of the neutral declarations, so the packages that
  will be deleted did not change.

## Check

The simulation's trace has every request and reply. Of 540 seeds in four kinds of schedule, 529 had the same trace hash before and
after the conversion. The first guess for the other 11 was a changed order of requests. The cause is the fault that kills a process at
its Nth local write: a push now flushes the store before it fetches deferred history, and a repair stores its state at another
point. With that fault disabled in both builds, all 540 hashes are equal.

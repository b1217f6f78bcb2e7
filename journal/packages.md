# The package layout

## The problem

Every operation was a set of methods on two types, `remote.Server` and `mirror.Session`. Any of 25 files could change
the view of the length record, on which I4 rests. Tracking refs, lazy reads and the sync loop were in the root, beside
the public API. So were nearly all tests of the protocol, on four fixtures, and no package could be tested alone.

## Options

| question | option | result |
|---|---|---|
| How to move | By hand, package by package | Rejected on paper: other changes to these files would have had to wait for it. |
| | **A program that rewrites the type-checked source** | It could be run again on each new commit, and on unfinished branches. |
| The push to one server | In `remote/upload` | Rejected on paper. It needs almost no new export, but leaves a push in two packages. |
| | **In `push`** | It needed an interface, `upload.Transfer`, which now hides pack writers, locks and plan steps. |
| The slice header | In `remote/download` | Rejected on paper: an upload would encode a type of the download package. |
| | **In `remote`** | It is part of the format. |
| The closure check | In `repair`, which `verify` imports | Rejected on paper: it needs the same exports, and the verifier would depend on the code that writes. |
| | **Package `closure`** | `verify` does not depend on `remote/upload`. |
| The import rules | A list in the test | Rejected on paper: the architecture page would be a second copy. |
| | **The test reads that page's table** | It at once found a new package that the page lacked. |

## Result

Measured on the commit of the move and on its parent, without tests.

| | before | after |
|---|---|---|
| lines of `remote` | 10,983 | 4,360 |
| lines of `mirror` | 4,254 | 960 |
| methods of `remote.Server` | 255 | 188 |
| of those, exported | 108 | 123 |
| methods of `mirror.Session` | 92 | 41 |
| files that access the view's fields | 25 | 15 |

The move added about 700 lines of imports, accessors and doc comments. 300 simulated schedules kept their trace hashes
across it, and 200 across the later move of `lazy`, `tracking` and `branchsync` out of the root.

## Failures and what remains

- One rehearsal compiled, and crashed in the simulation: an edit had moved a check for two servers behind the first
  use of the second.
- `remote.Server` is still large. Checkpoints, epochs and rollback all use the view, and so remain its methods.
- `closure.Check` exports its steps, because the resumable check of a large upload is in `repair`.
- I5, I6, I7 and I9 each have two parts, in two packages.
- `remotetest` sets the root's two unexported injection points by reflection, as the simulation does. The root's own
  tests cannot import it, so they keep copies of six small helpers.

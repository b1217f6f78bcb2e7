# Deleting mechanisms

## The problem

Several losses came from two pieces of code that judged the same thing differently. A review of 0.2 found four ways to restore
an object, two to restore a head and four estimators of a link's rate. It listed mechanisms that might not earn their place, without
trying any deletion. Each section below records one trial: what the deletion cost, or why the mechanism stays.

## Rollback without file times, dates, and the completion of a fence

Each was disabled, and the tests of its package were run, unless the row says otherwise.

| mechanism | without it | decision |
|---|---|---|
| `RollBackUndecided` | A stale lock stays for ever if file times never advance; two directed tests fail. | stays |
| dating the entries of 0.1 by file times | Wrong answers, not only ambiguous ones: three seeds of the property test fail. | stays |
| five clients overrule a server's clock | Dates are ambiguous if every server's clock is wrong. With it, six clients with one wrong clock got wrong answers. | deleted, 20 lines |
| voting by the order of entries | With two wrong clocks in ten and no server time, 0 of 120 dates are certain instead of 84. | stays |
| `CompleteFence` and its trigger | Not run: 0.1 takes a fence's mark for the stale flag, so one `repair` would exclude it from a format 1 pair for good. | stays |

A separate type for durable state was considered, and not built. A push passes either kind to the same comparison, and the one
irreversible action already takes a `sealedPack`, which only a durable seal produces. Instead a `ResolvedState` now carries its own
position, so a caller cannot combine durable tables with a provisional position.

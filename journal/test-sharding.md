# Sharding the tests

## Problem

CI took 1,372 s on 32 cores, and the target is 480 s. The linters ran first, and three passes of `go test` then shared two jobs.
`go test` runs a package's sequential tests on one core, and most tests are sequential. The simulation cannot use `t.Parallel`, because
its process has one thread and no garbage collection during a run. Its package alone took 667 s on 8 shared cores.

## Options

| option | result |
|---|---|
| `t.Parallel` in every test | It cannot help `sim`. With plain `go test` on 4 threads, in one run each, `objectindex` went from 4.4 to 3.2 s and `reuse` from 7.4 to 5.0 s; both keep it. In `tree` it caused three failures and data races, because tests change a package variable, and was reverted. |
| `xargs` with one process for each test of `sim` | The prototype: 179 s instead of 667 s on 8 cores. It does not notice a test that never runs, and each package would need its own limit on processes. |
| A fixed number of shards for each package | Not built. Durations range from milliseconds to minutes, so balanced shards need a table of durations, which goes out of date. |
| **One process for each top-level test, in one queue for all passes** | Chosen: `internal/testrunner`. It needs no change in any test, and a panic hides no other result. |

Seeds, limits and workloads are unchanged. Details of the runner:

- It compares the output with `-test.list`. A test without a `PASS` or `SKIP` line is a failure, whatever the exit code.
- The `default` and `format-1` passes share their binaries, and the seeded tests share one simulator. The mutation test builds its own.
- A shard has `GOMAXPROCS` of at most 4, which bounds its parallel subtests and the simulation's workers. With one process for each core,
  the first run's shards used 1.4 cores on average, so the oversubscription is moderate.
- The race detector sleeps 1 s at exit by default, which more than 1,000 shards would each pay. The pass turns that off.
- `bkv-bench` is not sharded, because its `TestMain` links three programs. Neither is `agent`, whose tests are already parallel.
- Known slow tests start first.

The cost: `make test` has no result cache, and no longer finds a test that breaks a later test of its package through shared state.

## Measurements

Both runs shared a 32-core AMD EPYC machine with other load, at load averages of up to 37 and 75. Each was run once.

| run | cores | build cache | elapsed | CPU | result |
|---|---|---|---|---|---|
| three passes, `-jobs 10`, without the linters | 13.5 on average | partly warm | 555 s | 7,490 s | 3 failures, all of them checks that the documentation lists the runner's new files |
| `.ci/run` in a new clone, at d4e3346 | pinned to 12, shared | empty | 669 s, of which about 120 s build | 6,606 s | 4,087 passed, 0 failed, 14 skipped |

**The time on 32 idle cores has not been measured.** The second run's shards add up to 6,516 s elapsed, or 204 s for each of 32 jobs. The longest
test, `TestAcceptedLossOfManyPushesKeepsTheIntactOnes` under the race detector, took 133 s in the first run and 226 s in the second.
With the build, that extrapolates to at most 350 s. On 2 cores, the CPU time extrapolates to 55 minutes for CI, and 13 for `make test` without the build.
Only a subset was run on 2 cores, and its 345 tests passed: the root, `bkv-bench`, `agent`, `cli`, `fileserver`, the transports, `maintenance`, `mergequeue` and 11 tests of `sim`.

CPU seconds of the second run, including child processes and excluding the runner's builds:

| package | `default` | `format-1` | `race` | longest shard, elapsed s |
|---|---|---|---|---|
| `repair` | 406 | 427 | 1486 | 226 (race) |
| `sim` | 456 | 190 |  | 116 (default) |
| `store` | 38 |  | 183 | 120 (race) |
| `timeline` | 32 | 37 | 123 | 55 (race) |
| `push` | 30 | 30 | 119 | 54 (race) |
| `cmd/bkv-bench` | 163 |  |  | 110 (default) |
| `lazy` | 24 | 23 | 110 | 17 (race) |
| `remote/upload` | 20 | 21 | 112 | 16 (race) |
| `remote/download` | 22 | 22 | 85 | 33 (race) |
| `root` | 32 |  | 82 | 22 (default) |
| `cli` | 31 |  | 74 | 20 (race) |
| `tracking` | 16 | 19 | 51 | 21 (race) |
| `reuse` | 11 |  | 69 | 96 (race) |
| `merge` | 71 |  |  | 12 (default) |
| `fetch` | 11 | 6 | 53 | 17 (race) |
| `remote` | 11 | 13 | 40 | 5 (race) |
| `worktree` | 13 |  | 47 | 12 (race) |
| `columnar` | 4 |  | 50 | 14 (race) |
| `tree` | 12 |  | 41 | 20 (race) |
| `maintenance` | 9 | 10 | 30 | 11 (race) |
| `objectindex` | 11 |  | 33 | 15 (race) |
| `branchsync` | 6 | 6 | 29 | 8 (race) |
| `rules` | 41 |  |  | 8 (default) |
| `mergequeue` | 8 | 6 | 21 | 16 (race) |
| 38 others | 54 | 6 | 156 | |
| total | 1,536 | 817 | 2,996 | |

The first run also had `merge` under the race detector, which the earlier inclusion list had omitted. It found no race, and cost 498 CPU seconds
against 70 without the detector, so `merge` is excluded. The other packages that the list had omitted, such as `cli`, `tree` and `reuse`, are now covered.

The largest remaining cost is `repair`, with 43% of the tests' CPU time. Its race pass alone costs about as much as the whole `default` pass.

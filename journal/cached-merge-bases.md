# Daily merges that read the whole history: a cache of bases

**Problem.** In [version 2](nested-bases.md), a key with a rule gets its base from a replay, or else from a fold that recurses. Equal daily edits make every replay fail (ME9).
A lab that never pulls makes every replay cover the whole history (N39). No right merge may change its hash.

## Options

| option | outcome |
|---|---|
| Let a replay accept equal concurrent edits, or stop the recursion where the bases agree in an element | Not built. A conflict at any depth makes the base a conflict, and the order of rows depends on each level. So a merge that reads less can get another hash, or leave a resolution unused. |
| Always fold, with a cache | Changes the base of a log. As a mutation, it fails the first seed of `TestCacheAndWindowsChangeNoMerge`. |
| Always take the replay's value, without checking old edits | Ignores an old conflict. As a mutation, it fails the third seed. |
| Cache every edit with its elements | No value is read twice, but the commits, the ancestry queries and the file still grow with the history. Not built. |
| **Cache the results of folds** | Chosen for ME9. A result is a function of the bases, the key and the rule. |
| **Compute the replay's value from recent edits, and accept it if the cached fold agrees** | Chosen for N39. The old edits only choose between those two. |

The replay starts from the base that lacks the fewest edits. A *window* above one commit gives that base exactly, if the winner contains that commit, since the other counts can only rise.
A lab that never pulls also has older rules, whose current value needs every write of them. So the cache lists those writers too.

A fold reads about a window for each step with several bases. It replaces the replay only if that is twice as long as all those windows, so a large fleet in which most labs pull and a few never do gains late.
With an empty cache, a merge folds at most four levels before it replays.

## Figures

Values that one analyst's merge reads, with 6 labs and 3 analysts that merge each other (`dailyEdits`). Every merge had the hash of a merge without the cache.

| history | change | day 4 | day 10 | later |
|---|---|---|---|---|
| all labs write one date | none | 31 | 78 | |
| | cached folds | 28 | 27 | 19 to 45 up to day 30 |
| 2 labs never pull | none | 31 | 80 | |
| | windows | 31 | 88 | up to 175 on days 20 to 22, and then 16 to 54 up to day 36 |
| no lab pulls | windows | 26 | 65 | 21 to 33 from day 14 to day 36 |
| no lab pulls, and all append to a log | windows | 26 | 65 | **148 on day 24** |

Seconds for one merge with 40 labs on day 100, in three runs on a busy machine (`go test ./internal/merge -run '^$' -bench NeverPull -benchtime 1x -daily-days 100`):

| labs that never pull | no cache | an empty cache | the cache of three earlier days |
|---|---|---|---|
| all | 2.1 to 2.4 | 1.5 to 2.5 | 0.23 to 0.24 |
| 10 | 1.6 to 2.5 | **2.8 to 3.1** | 0.76 to 1.14 |

**Cost.** The search for a window slows a merge that needs none. `BenchmarkDailyMerge` with one table, 40 labs and 20 days took 0.32 and 0.33 s against 0.28 s twice, and between labs 0.28 and 0.42 s against 0.24 s twice, on a machine with a load of 65.
A dry run also writes the cache. A new clone, and the leader of a sync, which has no cache, pay as before.

## A wrong guess

I first compared only the merges, with and without the cache. Three of four mutations survived that, since a wrong base seldom changes a merge. The test now compares the bases themselves, and one case is directed. It passed 500 seeds.

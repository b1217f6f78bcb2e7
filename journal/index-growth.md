# Indexes with frequent hashes, up to 25 million pushes

## Problem

Every commit of the labs has the term `plab/`. The merge policy took the count of one region for the size of the index, so it split that region ever deeper, and all others had to follow
([SL1](bugs/0.5/SL1-frequent-term-rewrites-the-key-index.md)). The model in `growth_test.go` runs the real policy on counts. With the former policy it had written 13,000 to 60,000 files, at depths of 15 to 20, after 0.6 to 1.1 million commits.

## Options

1. **Hash `p` and `a` terms with position / 65,536,** and bound the depth by the size of the index, as the report proposed. It was not built. It changes the entries, and so needs a second directory and a rebuild.
   A lookup of any directory needs 381 hashes at 25 million commits. It helps neither a frequent key nor the object index, in which a file that every push contains is the same case.
2. **Cut each step by the counts that it reads.** It was not built. A cut makes a short interval at a great depth, which every other region must then follow.
3. **Change only the policy.** It won, since no file changes, and release 0.5 can share the index. Neither release undoes a merge of the other.
   - The size of an interval is estimated from all regions.
   - A run above 1.5 times the target is never merged again. Uniform hashes never reach that. A lower threshold would freeze runs of wide regions, which more lookups read.
   - A region follows a merge at the depth that its size needs, and not at that of the first run. An unfinished merge of release 0.5 at depth 24 thus ends with 24 files, instead of 16 million.
   - An interval above 128 files starts no merge.

## Figures of the model

`go test ./internal/objectindex -run Growth -v -growth-commits 25000000`. A day has 14,400 commits of about 38 entries. A day's writes are the mean of the second half of the time up to that day,
since a large merge falls on one day.

| terms | files | largest run | writes of an entry | runs of a lookup: mean, most | day 400 against day 10 |
|---|---|---|---|---|---|
| uniform | 7,590 | 170,195 | 6.6 | 34, 34 | 1.8 |
| one directory | 8,508 | 400,614 | 6.8 | 38, 122 | 1.7 |
| that, and 600 labs | 8,567 | 401,741 | 6.8 | 36, 122 | 1.8 |
| three shared directories, and 20 labs | 9,148 | 399,235 | 8.4 | 42, 135 | 2.3 |
| one key a commit, 50 labs | 924 | 391,027 | 9.7 | 25, 115 | 2.5 |
| one key, one author | 640 | 417,792 | 5.5 | 53, 156 | 1.4 |

## What the cap of 128 files costs

It trades lookups for writes, also in the object index. Up to about 30 million entries it changes nothing. For uniform hashes:

| cap | writes of day 400 against day 10 | runs of a lookup on day 400 | at 25 million commits | largest merge |
|---|---|---|---|---|
| none | 2.2 | not recorded | 8 | the whole index |
| 128 | 1.8 | 9 | 34 | 33 million entries |
| 64 | 1.5 | 17 | not run | not recorded |

A lookup still takes two round trips, with two requests for each run. Without a cap the whole index is rewritten each time it has grown by half, and the key index gains no commit during a merge.

## The size ratio of the key index

Frequent terms missed the goal of twice the writes on day 400. These are the model's ratios at 5.8 million commits, for the six cases above.

| least inputs, size ratio, cap | day 400 against day 10 | runs of a lookup | outcome |
|---|---|---|---|
| 4, 2, 128 | 1.4 to 2.5 | 9 to 18 | remains for the object index |
| 4, 2, 32 | 1.2 to 2.1 | 10 to 38 | too many runs |
| 4, 1, 128 | 1.3 to 2.0 | 8 to 15 | a run of 504,000 entries, which a watcher must merge |
| 4, 1.25, 128 | 1.2 to 2.2 | 6 to 16 | |
| 5, 1.5, 128 | 1.3 to 2.1 | 9 to 16 | |
| **4, 1.5, 128** | 1.2 to 1.9 | 9 to 16 | chosen for the key index |

The ratio depends on where the large merges fall. On six other seeds, 20 labs with one-key commits went from 2.05 to 2.38 down to 1.82 to 1.97. 3,000 labs with three-key commits stay at 2.1, which is a miss.

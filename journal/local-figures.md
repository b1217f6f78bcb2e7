# Local work, measured again

## The problem

The figures of local work and of logins were those of releases 0.3 and 0.4. Since then the root package was split, merges got provenance, and exports a retention directory.
Any of these could have cost time unnoticed.

## Method

Commit 736e0da6 alternated with release 0.4 under one `bkv-bench`, with `GOMAXPROCS=4`, on ext4, at a load of 30 to 160 on 32 cores. [performance.md](../docs/performance.md#local-work) has the results.

| case | method |
|---|---|
| small and large values | `bkv-bench local --tables 20000 --repeats 100`, with seeds 1 to 3; one run of `--keys 10000000 --commits 0 --tables 0 --large-value 2147483648` |
| 20,000 files | 100 directories of 200 files with 1,000 random hexadecimal digits. JSON Lines gave each key a new value, and `export` replaced the files, which were then compared. |
| tables | 200,000 rows of four numeric columns. Each side edited one cell, and the result was compared. |
| conflicts | Both sides added 5 million keys with different values, and `merge --json` counted them all. |
| logins | A separate sshd on loopback for each run of 60 commands. The client's key was the last of 600. The time is that of sshd and all descendants, including its start. |

## Suspected regressions

Alternating whole runs was too coarse: the same binary's median `get` ranged from 6.6 to 10.4 ms. Each suspect was therefore repeated on one repository, alternating after every command.

| suspect | first result, against 0.4 | repeated | verdict |
|---|---|---|---|
| merge base | 20 to 24 against 11 to 17 ms | medians of 150: 13.2 against 14.3 ms; 12.7 at 2ddb6579 | noise |
| the merge of 100,000 commits | 0.74 to 0.95 against 0.74 to 0.86 s | medians of 7 dry runs: 1.60 against 1.55 s of CPU; 1.60 at 2ddb6579 | within 4% |
| 5 million conflicts | 123 against 100 s of CPU, one run | three runs of 500,000: 7.3 to 8.5 against 7.2 to 8.3 s | not reproduced at that size |
| criss-cross merges | building 400 of them took 4 minutes | about 90 against 110 ms of CPU each, constant over 40 rounds | none |
| 50 labs after 30 days | 0.43 against 0.54 s, one run | | none |
| an export that replaces 20,000 files | 9.7 to 11.3 against 6.2 to 9.0 s | `strace -c`: one more rename and up to one link for each file | **real.** It is the cost of [keeping a racing write](bugs/bug-UF5-export-loses-racing-write.md), and stays. |
| stored bytes over git's | 0.463 against 0.453 | equal in two runs | **real, 2%.** The codec is unchanged, so it is the files of format 3. Their shares were not separated. |
| sshd's time for `ls-remote` | up to 3 ms more | | small beside the login; not investigated |

A merge by position takes over four times the CPU of one by key, in both releases. Half of it is `verifyMatches`, which normalizes every cell of the base and of each side
([why](bugs/bug-MG17-edit-in-other-block.md)). Reusing the result for a row with unchanged text was not tried.

## The figures that these replace

Release 0.3 on the idle machine with all 32 cores, unless noted.

| case | result | target |
|---|---|---|
| import and commit 1 million values of 100 B | 0.88 to 0.89 s | 2 s |
| import and commit 50,000 values of 37 KB | 1.0 to 3.8 s | 4 s |
| import and commit 20,000 files of 1 KB; an export that replaces them (0.4, shared) | 0.37 to 0.41 s; 3.5 to 4.2 s | |
| `commit` of one key among 40 million | 7.2 to 7.7 ms | 11 ms |
| `get` of one key among 40 million; `bkv --version` takes 4.8 ms | 6.1 to 6.6 ms | 5 ms: a **miss** |
| merge base, 50,000 commits a side | 9 to 13 ms | 20 ms |
| merge of those, scattered over 1 million keys | 231 to 259 ms | 0.5 s |
| the same, beside git 2.56 (shared) | 0.32 to 0.44 s against 2.9 to 3.8 s | |
| merge of a table of 200,000 rows by position; by key (0.4, shared) | 3.9 s; up to 2.1 s | |
| peak memory of import and export, at 35 to 40 million keys | 390 and 328 MiB | 512 |
| peak memory for a value of 4 GiB; for 5 million conflicts | 288 MiB; 397 MiB | 512 |

## The tests on two cores

`taskset -c 30,31 make test TESTFLAGS=-v` in a new clone of 736e0da6 passed 2,363 tests and skipped 7, in 53 minutes with the compilation. It used 80 minutes of CPU, since other jobs
shared those cores at a load of 30 to 160. The simulation took half of that, and its longest test 12 minutes, against the runner's limit of 30. The 163 tests of `python/test.sh` passed in another 71 s.

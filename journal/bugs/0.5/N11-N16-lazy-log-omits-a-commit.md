# N11, N16: a lazy log omitted a commit

**Found by** reviews of the key index, and listed by the independent check of 9dcd9345. Both are narrower now, and both remain for a forger with write access.

## N11: a merge against the three-way rule

- **Cause.** A lazy log traces only the writers and the merges of concurrent writes, and assumes the three-way rule for the others.
- **Fix.** Each merge of bkv has a merge record. One without it also gets the term `u`, so that every query compares it, and it is an event of `blame` with or without an index. No format changes, and bkv's own histories cost no more.
  A lookup that misses the mark in a run of release 0.5 gives the earlier answer, and no worse one.
- **What remains.** A merge that imitates the record. Only computing each merge again would expose it, and that needs the rules and resolutions of its author.
- **Test.** `TestLazyLogHasAForeignMergeThatDropsAWrite`.

## N16: a wrong entry with a valid checksum

- **Cause.** A query trusted one server's index.
- **Fix.** It reads both concurrently, and walks the history if one lists a commit that the other excludes. Each is computed separately, so a memory fault changes only one. A lazy import, which asks the index whether a file is new, gets the same check.
- **Cost.** For `log --key` with 99 results, 123 requests and 172 KB, against 83 and 146 KB. A query also contacts the second server, and waits once until a silent one is detected, which took 0.5 s in a test.
- **What remains.** Two forged indexes, or a wrong one without a peer. No commit has a digest of the index, and adding one would change hashes, so only a walk could show an omission.
- **Tests.** `TestWrongEntriesOfOneKeyIndexChangeNoAnswer`, `TestKeyIndexAnswersBesideASilentPeer`.

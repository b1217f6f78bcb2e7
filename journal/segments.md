# Growing logs as immutable segments

## Problem

A push sends or reads back every byte of a changed value, and that rule stays. So each append to a log moved the whole log.

## Options

Only the last was built.

| option | result |
|---|---|
| Segment keys alone, as virtual files | The three-way check then applies to each segment. After a revert of one, the next append leaves a gap, with exit code 0. |
| A value that lists its segments | It grows with each append, and is itself a changed value. |
| **A manifest with the size and hash of the whole content, and segments under `KEY/.bkv/`** | The manifest depends only on the content. Bases, `stale`, reverts and merge conflicts work on it unchanged, and a reader checks the join against it. |

`.bkv` is a reserved name, so no file can collide with a segment, and release 0.4 reports the segments in an export instead of writing them. Its `get` returns
the manifest with exit code 0, which cannot be prevented: readers must be upgraded first.

An import hashes the file against each stored segment, and keeps the longest matching run. I first meant to trust the manifest and hash only its prefix. Checking the
segments costs the same, needs no case for rotation or truncation, and repairs a chain that a merge resolution has broken. Trusting the old bytes unread would make
an import cost only the change, but would miss an edit within the file, which is a wrong result.

## Numbers

615 to 1,845 bytes appended to a log of 205 MB, three times, with two local HTTP servers. Traffic is for both servers and directions.

| | import | push | traffic | `get` |
|---|---|---|---|---|
| one value | 104-117 ms | 560-608 ms | 59.7 MB | 266 ms |
| segments | 247-266 ms | 23 ms | 7.5-9.3 KB | 364 ms |

The import is slower because it reads the file twice, to show that no truncation fell between the segments and the manifest. With 86,400 segments of 600 bytes, a
month at the default interval, an import takes 0.26 s and a `get` 0.86 s (`BenchmarkAppendToManySegments`). Both grow with the log, as does `ls`, which scans past the segments.

## Merges

The table above says that merges work on the manifest unchanged. That was wrong: the segments merged as independent keys. A revert of any append but the last
deleted its segment without a conflict, so even `"take": "ours"` committed a key that `get` refused, and a `set` rule merged the lines of two manifests with exit code 0.
Now the manifest decides, and the merge copies the segments from a commit that has it. A cherry-pick or revert checks every manifest that it changes, and a merge only the
contended ones, because a diff of each head would read the subtrees that the merge skips. `revert --author` puts all segments of a key into its scratch commits.

`rm --prefix KEY/`, which the refusal of `--prefix KEY` beside `KEY.1` advises, deleted only the segments. A prefix now selects a segment only together with its manifest.
`put`, JSON Lines and Python left the segments of a replaced manifest, which `ls --delimiter` showed as directories. Every batch now deletes them.

If one side has stored the base's content in longer segments, and the other has truncated the file within one of those, nothing is contended. So a reader ends each
segment at the next one, or at the manifest's size. A segment that starts inside a new one of the other side cannot survive, because it has shortened a segment that is then contended.

## Limits

A `put` of exactly the size of a manifest, or by release 0.4, leaves the segments in the tree. A stale segmented file is read at each scan of the watcher.
`diff`, `log --key` and merge reports show the manifest, and no lines.

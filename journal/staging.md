# Staging and import

## Problem

There is no working tree, so staged changes live in the repository. They must be readable by `get`
and `ls` without a lock, survive a merge that `sync --watch` makes behind the user's back, and range
from one key to 40 million in 512 MiB. An import must be all or nothing, even with 50,000 commits in it.

## The staged state is a tree

| option | for | against |
|---|---|---|
| a log of edits, applied at commit (not built) | `put` writes no tree nodes, and works offline in a lazy clone | every reader needs an overlay; a large log needs its own index and compaction; "only what changed" needs a lookup for each edit anyway |
| **a whole tree, whose root is stored with the refs** | readers treat it as a commit; `status` is a tree diff; an unchanged import gives the same root; `commit` writes one object | each `put` writes a root-to-leaf path (4 to 8 kB at 1M keys) that the next one makes garbage. Garbage is local: a push sends only reachable objects |

The branch, its commit and the staged root change in one manifest edit, so no crash separates them;
`crash_test.go` cuts the power at every file operation. When the branch moves under staged changes,
they are carried over by a three-way tree merge. If both changed a key, the move is refused. Letting the
staged value win would have been simpler for unattended machines, but it overwrites another machine's
change without a conflict ever being shown.

## Import

Blocks of 512 KiB are parsed, hashed and stored on all cores, and their edits are collected in input
order. Blocks of 2 MiB of edits are sorted concurrently; every 20 are merged into a run in an unlinked
temporary file; the final merge streams into the tree. The write lock is taken only for that last step,
or at the first commit line, so a slow producer does not block other writers. Commits inside an import
are plain objects until the one ref update at the end.

`encoding/json` was not used: it replaces invalid UTF-8 and lone surrogates silently, and accepts a
duplicate member. `jsontext` refuses all three. A line longer than a block has its value streamed, so
whatever `export` writes can be imported; a fuzz test checks that both paths agree.

Measured with `bkv-bench local` on 32 idle cores, three runs:

| | time |
|---|---|
| 1M values of 100 B, unsorted | 0.88 to 0.89 s |
| 50,000 values of 37 KB as JSON Lines | 1.2, 1.5 and 3.8 s |
| the same as files | 1.0, 1.5 and 1.8 s |
| 50,000 one-key commits on 1M keys | 6.5 to 7.5 s |

The commits are sequential: each reads, hashes and writes a path of nodes. A profile puts a fifth of
that in reading back nodes, which is all that a node cache could save, so there is none.

| change | before | after |
|---|---|---|
| `verify` looks objects up beside the tree walk, instead of inside it (1M keys) | 1.7 to 2.0 s | 0.78 to 0.87 s |
| `GOGC` 400 under a 400 MiB limit (`ls`, 1M keys; other tree changes fell between the two runs) | 0.39 to 0.45 s, 40 MiB | 0.29 to 0.31 s, 85 MiB |
| `ls --json` appends its fields instead of using reflection (includes the row above) | 1.3 to 1.5 s | 0.48 to 0.55 s |

## Wrong at first

- `import` handled SIGINT by cancelling its context. Ctrl-C also ends the producer of a pipe, and that
  end of input could in principle win the race and stage a truncated input. It now dies at once.
- A commit hash resolved if the object was stored. That reported old commits of a lazy clone as not
  found, and let a commit from an interrupted fetch become a branch without its values.

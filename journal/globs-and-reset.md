# One glob grammar, `reset REV`, and a lab's pull of `main`

A month of simulated use found commands that did the wrong thing with exit code 0.

## Globs

`export --match 'lab/*/2026-12-2[3-9]/*'` selected nothing, because only `import --exclude` knew sets and alternatives. In `--match` and ref patterns, `*` has always included `/`.

| option | result |
|---|---|
| Package doublestar everywhere | `'origin/*'` would stop matching `origin/lab/17`. |
| A translator to regular expressions | A second parser to maintain. |
| **doublestar with `/` replaced by NUL in pattern and text** | Chosen. No key has NUL, so `*` crosses directories. It agrees with a regular expression in 100,000 random cases. |

The literal reading of brackets is kept as an alternative, so no pattern of 0.4 loses a match. Rule patterns do not change: the first matching rule decides a merge's bytes,
so two releases would give different commits for the same heads.

## `reset REV`

`revert` and `sync` published a secret that had never been pushed. `reset` drops commits only if the clone has never seen them on a server, and has sent no entry for them. It holds the lock of each remote, since a
running push has read the head before it records that. It also refuses a commit that was only merged from another remote branch: the graph cannot tell that from an own commit that was pushed to another branch.
Git's default, a mixed reset, has no meaning without a working tree, so the default discards, as plain `reset` does.

## A lab's pull of `main`

In a clone of `lab/17`, `pull origin main` downloaded every lab's values. Enrolling with `--lazy` would not help existing clones. Making every `--branch` clone lazy would silently end the offline use of an analyst's or
a backup's clone. So only the first pull of `main` converts, and only in a clone that has left `main` out and never fetched it. The enrolment guide had already told labs to do the same by hand.

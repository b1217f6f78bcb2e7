# C5: on a split branch, sync publishes an unrelated history

**Found by** the tester of the core protocol.

**How it showed.** After two partial pushes had split `main`, a repository from `bkv init` synced its unrelated `main` with exit 0. `sync
--ff-only` created a merge.

**Cause.** `selectHeads` set `AllowUnrelated` for the merge with the local branch too, and merged the two heads whatever `FastForwardOnly`
said.

**Fix.** Only the merge of the two servers' heads allows unrelated histories, and `--ff-only` skips that merge.

**Test.** `split_options.txtar` fails on 0.3. `repro_split_merges_unrelated.py` passes.

# YL2: an fsspec transaction staged or dropped the wrong files

**Found by** the independent tests of c7cd8fbf and 0ae622d0. Each program exited 0.

| how it showed | cause | fix |
|---|---|---|
| With `start_transaction` in a block, or a block after it, a failed transaction was staged, or later writes were dropped. | An explicit start may never end, so it was nested in some cases and not in others. | It is never nested. Either order raises `InvalidError`. Nesting it always would let an abandoned one swallow every later write. |
| `complete` in a nested block made that block's exit end the outer one. | The exit ends the innermost active transaction. | `complete` leaves a block active. |
| `rm` with a glob kept the transaction's matching files, and `copy` and `mv` omitted them. | Arguments were expanded against the staged keys alone. | `select_keys` applies the same arguments to those files. |
| A second `COPY ... OVERWRITE`, or `delete_matching`, kept the files of the first. | Both delete what they list, and listings hide those files. | Their listings have them. DuckDB is recognized by its URL, and pyarrow by its frame. Showing them to all callers would list files that cannot be read. |
| YP1, from the test of a94da88f: a second `OVERWRITE` of `run[1]` deleted `run1`. | That fix passed the transaction's names to `rm`, which takes an absent name with brackets for a glob. | A name that the transaction has written is no glob. |
| A worker thread's file was dropped if the transaction ended during its `open`. | fsspec asks for the transaction twice. | A file that has joined none is staged by its `close`. |

**Tests.** python/tests/test_transactions.py. `test_threads_share_one_transaction_object` covers the earlier fix in 432dfa59.

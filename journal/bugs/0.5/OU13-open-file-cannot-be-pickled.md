# OU13: an open file cannot be pickled or block-cached

**Found by** the independent check of 9dcd9345.

**How it showed.** `TypeError` and `AttributeError`.

**Cause.** The file is an `io.BufferedReader`, which is fast but lacks the interface of `AbstractBufferedFile`.

**Fix.** It pickles as its entry and position, and so keeps its version. `cache_type="none"`, which the block cache passes, selects an `AbstractBufferedFile`.

**Cost.** None.

**Tests.** `test_open_file_is_pickled_and_block_cached`.

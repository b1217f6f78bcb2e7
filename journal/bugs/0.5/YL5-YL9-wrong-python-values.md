# YL5 to YL9: Python staged wrong bytes, or at the wrong time

**Found by** the independent test of 0ae622d0. The tests are in python/tests/test_failed_writes.py and test_transactions.py.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| YL5 | `put` staged a replaced file, cut to the size of its earlier version. | The request announces all sizes before any file is opened. | If an opened file is longer or has another inode, the request is abandoned, and all files go through a temporary copy. Failing instead would stop every `put` of a directory with a growing log. | `test_put_stages_the_whole_of_a_file_that_replaces_another` |
| YL6 | A program caught a full `TMPDIR` in `Transaction.put`, and committed its earlier values as NUL bytes. | `SpooledTemporaryFile` drops its memory before it has written the file, and the rollback extended that. | A failed change of the buffer fails the transaction. A failed read of the source still fails only its `put`. | `test_transaction_whose_temporary_file_has_failed_changes_nothing` |
| YL7 | A URL in a failed block was staged, if the working directory was a subdirectory of the clone, or behind a link. | Clones were compared by the paths that had opened them. | They are compared by their roots, also for the reports of discarded files. | `test_transaction_includes_each_path_of_its_clone` |
| YL8 | A closed `ZipFileSystem` was missing from a commit, overwrote a later value at the exit, or hung the program. | Only its finalizer closes the file, at any time, even within a request. | The flush that ends the archive closes the file. A request within a request of its own thread raises an error. | `test_zip_file_system_is_staged_by_its_close_and_not_again`, `test_finalizer_within_a_request_fails_instead_of_waiting` |
| YL9 | DuckDB's compressed `COPY` failed every transaction. | The transaction's reference prevented the finalizer. | Open. Applying the check of completeness at the end of the transaction was undone: DuckDB also ends the streams of a failed `COPY` with several files, which a block then staged (YP7). | `test_compressed_duckdb_copy_is_part_of_the_transaction` |

The first fix of YL8 took any flush during `ZipFileSystem.close` for the last one. A directory that crossed a block of 5 MiB flushed too, and staged a cut archive. Only zipfile's own flush counts now, also for an empty archive
(`test_zip_file_system_is_staged_whole_if_its_directory_fills_a_block`).

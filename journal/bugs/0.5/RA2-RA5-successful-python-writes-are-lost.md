# RA2 to RA5: Python writes that worked in 0.5 were lost

**Found by** the review of the fixes of OU3 and GU3, which ran 79 small programs against both releases.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| RA2 | DuckDB's `EXPORT DATABASE` staged no `schema.sql` or `load.sql`. | DuckDB never closes them. | An unclosed file of those names is staged if it had one write, as DuckDB makes it. | `test_duckdb_export_has_its_scripts` |
| RA3 | A whole `with` block or `pipe` within `__del__` staged nothing. | Any finalizer on the stack counted. | Only one that started after `open` counts. | `test_file_of_a_finalizer_is_staged_if_that_closes_it` |
| RA4 | A `put` with an option lost or failed the writes of other threads, and held a descriptor for each file. | It used the one transaction of the file system object. | It has its own object, and moves each value into one request. | `test_failed_put_keeps_the_write_of_another_thread`, `test_put_with_an_option_keeps_no_descriptor_for_each_file` |
| RA5 | `put` of a pipe or a file under /proc staged an empty value. Release 0.5 raised an error. | It trusted the size 0. | Such a file is read first. | `test_put_reads_a_file_whose_size_is_unknown` |

`sys.exit(0)` within a binary `with` block discarded the file without a warning, also in 0.5. It now warns (`test_exit_within_a_block_warns`).
It still counts as a failure, because a signal handler can raise it in the middle of a write.

The filters `ignore` and `error` both hid the warning, and the default one hid its repetitions. It now bypasses them (`test_no_filter_hides_a_discarded_file`).
A discard later [became an error](RA7-discarded-python-write-exits-0.md).

**Not solved.** A failed, partitioned and compressed `COPY` of DuckDB stages its partitions (RA6): DuckDB completes their streams, and removes none.

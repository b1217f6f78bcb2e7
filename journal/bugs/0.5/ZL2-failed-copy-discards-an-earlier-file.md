# ZL2: a failed DuckDB `COPY` discards an earlier file of its transaction

- **Found by** an independent tester. Release 0.5 staged the partial value of the failed `COPY` instead.
- **Symptom.** In `with files.transaction`, a new key was written and closed. A second `COPY` to it failed, and the program handled that. The block staged nothing, without an error.
- **Cause.** DuckDB removes its open output by `rm`. That kept an earlier value only if it was staged, and otherwise discarded every file of the transaction at that path.
- **Fix.** An earlier file of the transaction counts as an earlier value too.
- **Cost.** A program that means to delete such a key while its file is open calls `rm` twice, as for a staged value.
- **Tests.** `test_failed_duckdb_copy_keeps_an_earlier_file_of_its_transaction`, `test_only_the_second_removal_of_an_open_file_discards_an_earlier_one`.

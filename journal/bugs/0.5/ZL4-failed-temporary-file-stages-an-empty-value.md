# ZL4: a write whose temporary file cannot be created stages an empty value

- **Found by** an independent tester. In release 0.5, the end of the transaction raised `AttributeError`.
- **Symptom.** In `with files.transaction`, `to_csv` of over 5 MiB failed with `EMFILE`, and the program handled that. The block replaced the key by an empty value, without an error.
- **Cause.** If `_initiate_upload` raises, fsspec sets `closed` itself. So `close` did nothing, and the transaction took the file for a complete one.
- **Fix.** `_upload_chunk` creates the temporary file. Its failure is thus recorded like that of any write, and `close` discards the file and raises.
- **Cost.** None. A transaction still keeps one descriptor for each file.
- **Test.** `test_file_whose_temporary_file_cannot_be_created_is_not_staged`.

# GU3: fsspec's `get` overwrites a clone

**Found by** the independent check of 9dcd9345.

**How it showed.** A recursive `put` uploaded `.bkv`, and a recursive `get` wrote it over another clone's. With an older fsspec, a key with `..` left the destination.

**Cause.** Both methods were inherited.

**Fix.** They plan their copies in copies.py, and ask the program about each name by the new operation `check_paths`, so that the rule of `export` is written once.
They also refuse symbolic links and special files below the directory that the user has named.

**Cost.** For 1,000 files of 1 KB, in three runs each, `get` takes 0.76 to 0.98 s against 0.61 to 0.78 s. `put` is now one request, and takes 0.1 s against 2.5 to 3.1 s.

**Tests.** `test_get_skips_the_paths_that_export_refuses`, `test_get_refuses_a_destination_within_a_repository`, `test_put_skips_the_paths_that_import_skips`.

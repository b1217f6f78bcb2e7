# OU12: wrong names at the root, and with `REV:/KEY`

**Found by** the independent check of 9dcd9345.

**How it showed.** `walk("lab/17:")` yielded `17:gain`. Mappers, `DirFileSystem` and `read_parquet` raised errors.

**Cause.** fsspec splits and joins at `/`, and expects a result to start with the directory that it has passed.

**Fix.** A result has the spelling of its argument. `walk` is our own, and no longer takes an unreachable server for an empty directory.
Making `REV:/KEY` the only spelling would also fix `DirFileSystem` at the root, but would change the keys of every result of `cat`.

**Cost.** None.

**Tests.** `test_names_are_relative_to_each_spelling_of_a_directory`, `test_pandas_reads_a_directory_in_both_spellings`, `test_walk_reports_an_unreachable_server`.

## Second reading of the argument

**The rest stays open.** No two histories are claimed. `DirFileSystem` has the fix that is named above, whose cost is the changed names of the results.
A narrower one to try is to keep the slash of `REV:/` in `_strip_protocol`, so that only a caller of that spelling gets other names. The case of DuckDB's `:KEY` has no recorded argument or test.

## `DirFileSystem`, tried and open

Keeping the slash of `REV:/` cannot work: `DirFileSystem` joins its root and a name with another slash, and `REV://KEY` names the key `/KEY`.
In a94da88f, `_strip_protocol` returned a subclass of `str` to the constructor of `DirFileSystem`, and the names below that object had the slash. That passed `test_directory_file_system_lists_the_root`.
It was undone: it recognized its caller by a private frame of fsspec on every path, which is more risk than a refusal has.

## DuckDB's `:KEY`, tried and open

I mapped the temporary name `bkv://tmp_:KEY` to the key `tmp_KEY`. It never arrived: DuckDB 1.5.1 builds `bkv:/tmp_:KEY`, with one slash, and opens that on the local disk.
The package could only deny that the key exists, which is a wrong answer to every other caller of `isfile`. `test_duckdb_overwrites_a_top_level_key` has the expected failure, and the two spellings that work.

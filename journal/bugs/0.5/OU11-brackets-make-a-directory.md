# OU11: a name with brackets makes the destination a directory

**Found by** the independent check of 9dcd9345.

**How it showed.** `mv(":run[1].csv", ":final.csv")` staged `final.csv/run[1].csv`.

**Cause.** The inherited methods decide for themselves what is a pattern. The oldest permitted fsspec also expands the results of a glob again.

**Fix.** `get`, `put`, `copy`, `mv`, `rm` and `cat` share one expansion, in which only an argument can be a pattern.

**Cost.** None.

**Tests.** `test_stored_name_is_no_pattern`.

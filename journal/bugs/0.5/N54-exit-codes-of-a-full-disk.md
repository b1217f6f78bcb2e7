# N54: a full disk exits 6 or 8 instead of 1

**Found by** the independent check of 9dcd9345.

**How it showed.** `repair --admit` and `maintain` said that the membership had changed, or that the server was stale. A new tag said that a server was unreachable.

**Cause.** After a full disk, healing removed temporary files and restarted, once for each lock timeout, until no restart was left. Three functions ranked errors, and none put a full disk first.

**Fix.** A task frees space and restarts once. A full disk outranks the other errors of the members in `GetFailure`, which `task.finish` and the verdict on a tag use.

**Cost.** None.

**Tests.** `TestFullDiskIsTheErrorOfEveryCommandThatItStops`.

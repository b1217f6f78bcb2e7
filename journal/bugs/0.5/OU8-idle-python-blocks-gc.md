# OU8: an idle Python process blocks `gc`

**Found by** the independent check of 9dcd9345.

**How it showed.** `gc --max-size 4M` freed nothing of 24 MiB that a reader had downloaded.

**Cause.** `serve` stored its downloads only at 64 MiB or on exit, and kept their pack locked and deleted packs open.

**Fix.** It calls `Repository.ReleasePacks` every 2 s between requests. Closing the repository would also have worked, but costs new logins after each pause.

**Cost.** One flush for each 2 s with downloads, and otherwise a check of the manifest.

**Tests.** `test_idle_reader_lets_gc_free_its_downloads`.

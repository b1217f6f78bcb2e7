# UG31: in an outage of one server, a lazy clone's read does not notice the upgrade to format 3 (open)

**Found** with separate processes and two `bkv-fileserver`s. Only the unreleased format 3 is affected.

**Reproduction.**

1. With release 0.4, push a value of 50 KB to a pair, and make a lazy clone.
2. In another clone, run `bkv remote upgrade --format 3`. Delete the old files from both servers, as [the manual](../../docs/upgrading.md#after) says.
3. Stop either server. In the lazy clone, run `bkv get KEY` or `bkv put OTHER 1`.

**How it shows.** Both exit 6 with `cannot download data that this clone does not hold`, although the other server has the data. Nothing is lost.
They succeed without the upgrade, with the old files, or after one `fetch` or `sync` of that clone.

**Cause.** `formatCheckingDownloader.Prefetch` in `internal/backend/legacy` reads the format files only after `object.ErrMissing`. The server that answers lacks the
old files, but `fetch.Downloader` returns the error of the one that is down, which might have had a copy.

**A possible fix.** After any failed download, read the format file of each server that has answered. Reading that of the other would double the wait of an outage.

**Also seen.** If one server of format 3 is restored from a backup of format 2, `sync` and `repair --admit` advise `bkv remote upgrade`. The manual's step, which works, is to empty that server.

**Test.** None yet.

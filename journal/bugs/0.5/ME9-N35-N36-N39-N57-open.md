# ME9, N35, N39, N57: open, without an attempt at a fix

The independent check of 9dcd9345 found ME9, and listed the others. [The known issues](../../../docs/known-issues.md) give each trigger, effect and test.

| id | cause | what its test shows |
|---|---|---|
| N35 | Neither the offsite copy nor the lab has the freed values, so the lab cannot push its history back. | The second sync is still refused. Without the eviction it succeeds. |
| N57 | `union` merges no undeclared text. | Two appended entries conflict. |
| ME9 | By reading, `replayChains` fails on concurrent equal edits, so `foldKey` recurses through every earlier level. | With 6 labs, a merge reads 31 values on day 4 and 78 on day 10, against 26 and 24 with one writer of the date. |
| N39 | A contended key reads the commits that some base lacks. | If 2 of 6 labs never pull, a merge reads 31 values on day 4 and 80 on day 10. |

N39 also named a table without a key. With `rows = "position"` and edits in place, the reads did not double between days 5 and 15. A daily conflict was not measured.
A shared log shows the same growth: 12 labs that append to one `log` of 5,000 lines and merge each other daily took about 97 s of CPU for 12 days, in the fixture `newDailyMerges`.

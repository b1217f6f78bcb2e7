# N35, N57: open

The independent check of 9dcd9345 listed them. [The known issues](../../../docs/known-issues.md) give each trigger, effect and test.

| id | cause | what its test shows |
|---|---|---|
| N35 | Neither the offsite copy nor the lab has the freed values, so the lab cannot push its history back. | The second sync is still refused. Without the eviction it succeeds. |
| N57 | `union` merges no undeclared text. | Two appended entries conflict. |

ME9 and N39 have [their own note](ME9-N39-daily-merges-read-the-history.md).

N57 has no fix without a declaration. Two sides that append `2026-01-03: cleaned` and `2026-01-03: filled` have added two entries to a log, or have given one setting two values. The commits are the same in both cases,
so only a conflict is right for both. [Heuristics](../../declared-rules.md) gave 295 wrong results in 35,126 merges. The same holds for the edits that resemble a renumbering (`TestEditsThatResembleRenumberingMerge`).

## Second reading of the argument

**N57 stays open.** The argument holds for two entries with one name, and for the exchanged rows. But `mergeUndeclared` merges only an unchanged side, or appends that continue each other, and refuses everything else.
If the sides delete different lines, `log`, `set` and `settings` give one result, and `union` still conflicts (`TestKnownIssueUndeclaredDeletionsOfDifferentLinesConflict`). Mixed line endings conflict only for the sake of release 0.4.
The fix to try is to run the merge under each declaration, with each usual separator, and to take a result on which all agree, unless an earlier release has merged that text to other bytes. The remaining conflicts would be a limit.

## The attempt, and why it was not built

The two deletions of that test were merged under `log` and `settings` with 14 values of `record_start`, one for each proper, nonempty subset of its four lines. 26 of the 28 declarations give `b=2 c=3`.
With `record_start = "^a"`, `log` conflicts, since both sides have edited one record. `settings` gives `b=2 c=3 d=4`: one side has moved three settings out of their section, and the other has deleted one in that section
(`TestDeletionsOfDifferentLinesDependOnTheDeclaration`). So even this example has no result that every declaration shares. `record_start` is any expression, so agreement among a list of usual declarations would be a guess
about the text. No merge has changed. Whether N57 is therefore a limit has not had a second reading.

# Text merges are declared

**Problem.** `union` inferred sections, records and settings from the look of lines, in 2,100 lines of heuristics. Each fix produced the next
known issue (WM3, WM10, MR8, XT2, XN3). The cause is a fact that was never stored: `owner: Ann` and `owner: Bo`, appended by two sides, are
right for a log and wrong for settings, with the same bytes.

**Decision.** The rule declares the text: `log`, `set` or `settings`. An undeclared `union` merges only what has one result under all three.

| option | result |
|---|---|
| More heuristics | In the study before this change, 295 wrong results in 35,126 generated merges, and 6,069 conflicts in 48,000 pure appends. |
| Treat `union` as `log` | Keeps both values of a setting, and orders lines differently from 0.4, so hashes would change. |
| Declarations | No wrong result in `TestDeclaredTextsKeepTheIdentityOfRecords` (24,000 seeds, 12 formats), and no conflict among its appends. |

**Cost.** Two edits of different lines of one record conflict under `log`. Order is formatting, so of two different moves one wins. Under
`union`, two different moves still conflict (MR3, MR4), and the manual says to give an ordered text no rule.

## What was wrong in the prototype

| fault | how it showed | now |
|---|---|---|
| `union` gave other bytes than 0.4 with mixed line endings | 8,197 of 300,000 generated merges | Mixed line endings conflict. |
| Records separated by blank lines conflicted on every pair of appends, since each side "edited" the last record | the ported test of separators | Blank lines between records are formatting. |
| A line that the sides added at different positions was written once | reading | A conflict under `log`. |
| `ok a b` rotated to `a b ok`, against `a b`, lost the new `ok` | reading | A deleted record that the other side has out of order conflicts. |
| A nested YAML heading could land under the other side's new parent | reading | Nested headings conflict, and the merged text is parsed again. |
| Without the check of moves, an equal move and its revert could merge under `union` | reading | Replacing an equal change of a `union` key always conflicts. |
| Two sides could add `gain` and `Gain` | a variant of the sample file with upper-case names | A conflict. |
| It added a table check | The design allows none. | Removed; see below. |

My own wrong guess was to attach blank lines only to the following record. A first record that moves then has none, and runs into its
predecessor. The models found that within 100 seeds. Using the diff to find moved records failed too: for a swap it blames only one of the two.

## Truncated sides and spellings

A tester then found wrong merges of four kinds. Each is now a conflict, except the last.

| kind | example | now |
|---|---|---|
| Two spellings of one name | `[c]` and `[C] ; new`; also a deletion against a respelling | Names and headings are compared without case, white space, quotes and a comment, only to raise a conflict. |
| A partial copy | `z=1` for `z=100`; `gain=0.9` beside `gain=0.97` | A conflict, on the evidence of a missing line break, as in tables. |
| A line that continues | Two sides put different lines after a backslash | A conflict. Joining the lines would guess, since a Windows path also ends so. |
| A removed line break | One side's missing line break was applied to the other side's last line | The line keeps it. Under `union` that would change the bytes of 0.4, so it conflicts. |

Refusing every new last line without a line break would be simpler, but editors save that daily. So a *new* last setting merges as its side has it.
Of the 3,000 golden texts, 202 results gained a line break, 46 became conflicts, and none changed otherwise.

## Agreement with release 0.4

Both ran in one process, on the same inputs.

| inputs | same result | 0.4 merges, now a conflict | 0.4 conflicts, now a merge | other bytes |
|---|---|---|---|---|
| 300,000 texts under `union` (`generateUndeclaredText`) | 122,617 | 125,540 | 351 | 0 |
| 9,197 true merges of 2 to 4 heads in 1,500 histories, with a table, JSON and `union` | 5,089 hashes | 2,449 | 0 | 0 |

The rest conflict in both. The 351 are appends that continue each other, which 0.4 refused by a heuristic. `testdata/union-0.4.txt` keeps
0.4's results for the first 3,000 texts.

## An error stays in its rule

Release 0.4 drops every rule if one has an unknown setting, so no new setting could be rolled out gradually. An invalid rule now keeps its
position and makes its keys conflict. Skipping it would let a later, weaker rule merge them. A rule without a pattern covers every key, and
an unknown top-level name rejects the file, since neither says which keys it meant. `--rules` stays strict, because its user is present.

This creates a hazard: a release that knows a setting and one that does not both merge the keys of the other rules, and must agree on the
rules digest. So the digest covers the text of each rule that is outside the grammar of 0.4, and not its parsed fields.

## Tables: KB36 ends, KB6 and KB7 cannot

`stable_rows` stores the missing fact for KB36, and turns the three checks of renumbered and renamed rows off.

A merge is a function of the commits, and a commit holds the file and not the edits. In each row below, two histories produce identical
commits. One needs a clean merge, and for the other that same merge is wrong. No function of the commits gives both answers.

| id | base | one side | other side | must merge | must conflict |
|---|---|---|---|---|---|
| KB6, by key | `1,1.00` `2,1.00` | `1,1.00` | row 1 is `1.25` | Row 2 was deleted. | Row 1 was deleted, and row 2 renumbered. |
| KB6, by position | `101,ok` | `900,ok` | `101,faulty` | The serial number was corrected. | Another sensor replaced the row. |
| KB7 | rows 1 to 3 | rows 1 and 2 | row 1 edited | Row 3 was deleted. | The copy ended after row 2. |

A conflict for both histories is always possible, so the claim is that no fix keeps the documented merges, and not that none is safe:

- **By key**, the conflict would hit every deletion or append beside an equal row, such as a new channel with default values.
- **By position**, it would hit any two edits of one row, which is merging by cell. The prototype's check did that, and in the study still
  left 48 of 65 wrong results, at 656 new refusals. A user who prefers that trade can now declare `merge = "log"` for the table.
- **KB7** needs no merge at all: a truncated file that only one side changed is taken without any rule. Only the writer knows the length.

## Tests whose expectation changed

No seed or workload of a model changed, except where stated.

| test (new name) | change | reason |
|---|---|---|
| Every `TestUnion...` of `internal/rules` (`records_*_test.go`), and the tests of `internal/merge`, `worktree`, `cli`, `sim`, `branchsync` and the root that used `union` | The same inputs, with a declaration | `union` conflicts. |
| The nine expected failures of WM3, WM10, MR8, XT2 and XN3; that of KB36 | Passing tests of both readings (`records_declarations_test.go`, `TestEditsThatResembleRenumberingMerge`) | Ended. |
| `TestNoFieldMovesIntoANewRecord`, `TestAppendedFieldStaysInItsRecord`, `TestNoFieldOfAnEditedRecordMoves`, `TestNewFieldStaysInItsNestedRecord` (list), the headings of `TestAmbiguousEditsOfSettingsConflict`, two cases of `TestDeletionsStayInTheirSections`, the moved record of `TestLogKeepsEveryEdit` | A conflict became the exact right merge | The records are known. |
| The controls of `TestNewFieldStaysInItsNestedRecord`, and three of `TestTwoValuesOfASettingWithAnyNameConflict`; the root of the nested mapping in `TestAmbiguousEditsOfSettingsConflict` | Removed | Two edits of one record, and nesting, conflict. |
| `TestLogKeepsEveryEdit`: equal adjacent edits, deleted copies, sorted with the same addition, same edit before two appends | A merge became a conflict | A record is its text. |
| The same: two moves, differently ordered log; `TestRecordsWithAnEqualNewFieldMergeIntoAReorderedLog` | Another order | Order is formatting. |
| `TestDeletedLineThatWasMovedAndEditedConflicts` (controls), `TestLineThatBothSidesAddedToAReorderedSetIsWrittenOnce` | Run as `set`; `x:1` appears once instead of conflicting | Rotation and common items are what `set` declares. |
| `TestMergeKeepsEachSettingInItsSection` (72% clean), `TestLogKeepsTheIdentityOfRecords...` (85%) | Each conflict must satisfy `mayRecordsConflict`, instead of a rate | The rates fell to 60% and 82%. |
| `TestLogKeepsEditsOfRandomSections` | May conflict if both sides made an equal edit | It cannot be told from two different edits. |
| `TestLogMatchesGit` | Distinct lines, and may conflict where both sides lack one | Repeated lines have no identity. |
| `TestReleasedMergesKeepTheirBytes` | Three new digests replace that of `union` | `TestUndeclaredTextKeepsTheBytesOfRelease04OrConflicts` pins `union`. |
| `TestGoldenHashes` | One append continues the other; 0.4 computed the new hash | Two different appends conflict. |
| `TestDifferentMovesOfOneLineConflict`, `TestImportOfAnotherMoveOfOneLineConflicts` | The conflicts stay under `union`; the controls run as `log` | `union` conflicts on the controls. |
| `TestLabsThatAppendAndPullEachOtherKeepEveryRecordOnce` | No format may conflict any more | Stricter. |
| `TestParse` | An unknown setting names its rule instead of its line | Errors belong to rules. |

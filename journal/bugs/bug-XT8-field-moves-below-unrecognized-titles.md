# XT8: `union` moves a field into a new record with an underlined title, a closing line or subheadings

**Found by** the tester of the fixes of XN1 to XN3.

**How it showed.** One side appended a record, and the other `status: invalid` for the last old one. The field landed in the new record, with exit 0.
The titles were underlined with `=====`, or each record ended with `Run N finished`, or the only `## Run 1` had `###` subheadings. Release 0.3 does the same.

**Cause.** Every check counted lines below a heading, so it needed a recognized heading with a distinct text. `checkNesting` ran only for indented text or TOML,
and did not nest `[sensor.cal]` in `[[ sensor ]]`.

**Fix.** `checkAdjacentInsertions` examines only two insertions at one position, and identifies no record. It conflicts if the second starts with a field,
and the first starts a record: it has a line of a lower level above fields, repeats the names of the last record, or has an underline. `checkNesting` also runs for `###`,
and ignores the padding and quotes of a heading.

**Test.** `TestUnionKeepsAnAppendedFieldInItsRecord` fails without the fix. The tester's script passes. In 40,000 generated merges of 18 kinds of titles,
2,384 results were wrong before, and 11 are now, which is [WM10](bug-WM10-field-moves-to-a-nested-record.md). No right one became a conflict.
The fix helps less if titles look like fields, as `pump:` does, and with closing lines their appends can now conflict (XT2). With six such kinds added, 265 of 40,000 results are wrong, and 326 right ones conflict. YM2, YM5, YM6, YN3 and YN7 corrected it.

**Cost.** Appends to generated logs of mixed one-line entries conflict as before in 11 of 16 formats. In the worst other one, which mixes prose, items and settings at random, 17% conflict, against 13%.

**What failed.** Taking any periodic kind of line for a title left 671 wrong results, and made up to 20% more of the appends to short logs conflict.

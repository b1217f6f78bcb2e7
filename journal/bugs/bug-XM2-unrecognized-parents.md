# XM2: `union` moves a setting into a section that no pattern matches

**Found by** the tester of the sixth merge fixes.

**How it showed.** A setting landed in the other side's new section if the sections started with `ch0:  # comment` or `ch0 {`, or if one line was like `[b] // old`.

**Cause.** A parent had to match a pattern, and one line with text after `]` made the whole text a log.

**Fix.** Every line above more indented ones is a parent. A text is a log only if half of its lines in brackets have a message.

**Test.** `TestUnionMovesNoFieldIntoANewRecord` fails without the fix.

**Cost.** That of [WM10](bug-WM10-field-moves-to-a-nested-record.md).

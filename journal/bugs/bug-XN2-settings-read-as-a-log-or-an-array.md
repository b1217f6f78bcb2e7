# XN2: `union` keeps two values of a setting beside a name with a unit, or below `[ 1]`

**Found by** the tester of the seventh merge fixes.

**How it showed.** Both sides added `offset`, and both values stayed. Each had also added a line such as `range (V): 0 to 5`, or the heading was a padded number.

**Cause.** Both exemptions of [XM3](bug-XM3-arrays-read-as-headings.md) were too wide.

**Fix.** An entry of a log has neither `: ` nor `=`, and an array has several numbers.

**Test.** `TestUnionRefusesTwoValuesOfASettingWithAnyName` fails without the fix.

**Cost.** An array of one number is read as a heading.

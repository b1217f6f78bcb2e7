# WM3: `union` keeps two values of a setting that resembles a log entry

**Found by** the tester of the fifth merge fixes.

**How it showed.** `DEBUG: true` and `DEBUG: false` were both kept, as were two of `PORT1:5`, `path:/a` or an indented INI setting.

**Cause.** The exemptions of WL9's fix for levels, times and URLs were too wide, and every line nested the indented ones below it.

**Fix.** A level is exempt in a section only if it has a message, and the section has no other names. A time needs a date or a space, and a URL two slashes.
In an INI section, a setting with a value nests nothing.

**Test.** `TestUnionRefusesTwoValuesOfASettingThatResemblesALogEntry` fails without the fix.

**Cost.** Any repeated name in a section still turns the check off, as documented. Names such as `range (V)`, and settings after a `## comment`, are not checked.

**Open.** `TestKnownIssueSettingAfterADoubleCommentMarkerIsKeptTwice` shows what remains. The same bytes can be a correct merge of another format.

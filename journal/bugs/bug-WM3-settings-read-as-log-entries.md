# WM3: `union` keeps two values of a setting that resembles a log entry

**Found by** the tester of the fifth merge fixes.

**How it showed.** `DEBUG: true` and `DEBUG: false` were both kept, as were two of `PORT1:5`, `path:/a` or an indented INI setting.

**Cause.** The exemptions of WL9's fix for levels, times and URLs were too wide, and every line nested the indented ones below it.

**Fix.** A level is exempt in a section only if it has a message, and the section has no other names. A time needs a date or a space, and a URL two slashes.
In an INI section, a setting with a value nests nothing.

The text is then read a second time, with any text before `=` as a name, such as `range (V)`, and with `## text` as a comment.

**Test.** `TestUnionRefusesTwoValuesOfASettingThatResemblesALogEntry` and `TestUnionRefusesTwoValuesOfASettingWithAnyName` fail without the fix.

**Cost.** A second pass. Any repeated name in a section still turns the check off, as documented.

**Open. No rule can fix this case.** The base is `A: first run`, and the sides append `B: Ann Lee` and `B: Bo Chen`. In a logbook whose lines start with their
authors, both must stay. As settings, the same bytes must conflict. `TestKnownIssueSettingThatResemblesALogEntryIsKeptTwice` is the expected failure.

**Review.** The argument holds for that example, since the manual promises that a log keeps both appends. It does not cover every text that the check skips, such as
a section with a repeated name. Those are unfixed, and not shown to be impossible.

**Against a structural merge.** Of 28,000 generated merges with random edits in 14 formats, 61 kept two lines for one field, all in texts that also read as logs, and none in INI, TOML or YAML.
Two readings during one run have the same bytes, and must merge. `TestKnownIssueFieldBelowATitleIsKeptTwice` is the expected failure.

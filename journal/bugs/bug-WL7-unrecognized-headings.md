# WL7: `union` moves a setting below a heading such as `[2]`

**Found by** the fourth tester of the clients.

**How it showed.** One side appended `[2]`, `["probe 2"]` or `[range] ; new`, and the other a setting, which landed in that section.

**Cause.** A heading had to start with a letter, and to end its line.

**Fix.** Any bracketed name with a letter or digit is a heading, also before spaces or a comment. With a comma it must start with a letter, unlike an array.

**Test.** `TestAmbiguousEditsOfSettingsConflict` fails without the fix.

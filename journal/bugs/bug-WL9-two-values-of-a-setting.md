# WL9: `union` keeps two values of a new setting, or refuses the first entries of a log

**Found by** the fourth tester of the clients, and by a review of the fix of [VL1](bug-VL1-two-values-of-a-new-setting.md).

**How it showed.** `range = 5` and `range=10` were both kept, as were names with a space, and those in a file without sections. Such a file also got back a deleted
setting that the other side had moved and edited. Settings of different nested mappings conflicted, as did the first items of `runs:` and two `ERROR:` lines.

**Cause.** The check compared the text before the `=`, and knew only the unindented parent of a line.

**Fix.** `checkSettings` follows the indentation, and compares names within one instance of a section or parent. Top-level lines count if the base has
only settings there. A log level, a time and a URL are no names.

**Test.** `TestAmbiguousEditsOfSettingsConflict` and `TestUnionMergesTheFirstEntriesOfALog` fail without the fix.

**Cost.** Until a log of `name: text` lines repeats a name, two new lines with one name conflict.

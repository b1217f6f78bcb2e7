# YN5: a resolution above 32 MiB that has every edit is refused as discarding one

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The analyst combined a very large log and another lab's line. The merge exited 2 and said that the line was discarded.

**Cause.** Since YL9, a value that the rule cannot read counts as lacking every clean edit.

**Fix.** The refusal is intended. Its message now says that the value is too large to check.

**Test.** None for the wording.

**Cost.** Such a resolution needs `--discard-clean-edits`.

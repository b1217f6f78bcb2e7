# YT2: one lab's `conflict` rule disables the check for clean edits

**Found by** the tester of the final corrections.

**How it showed.** `"take": "ours"` dropped another lab's edit of another row, with exit 0.

**Cause.** That rule was an exception to the check under the bases' rule.

**Fix.** The exception is removed.

**Test.** The case "conflict rule" of `TestResolutionKeepsCleanEditsIfAHeadDisablesTheRule` fails without the fix.

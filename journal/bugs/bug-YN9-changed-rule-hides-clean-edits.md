# YN9: a lab's change of a rule disables the check for clean edits

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** One lab gave the table a rule that cannot read it. Taking `ours` dropped another lab's edit, with exit 0.

**Cause.** The rule of the bases applied only if no merged rule matched.

**Fix.** It also applies if the merged rule differs.

**Test.** `TestResolutionKeepsCleanEditsIfAHeadDisablesTheRule` fails without the fix.

**Cost.** The merges of pairs, for such a key.

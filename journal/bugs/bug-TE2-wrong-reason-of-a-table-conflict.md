# TE2: the report of a table conflict among several heads can be wrong (fixed)

**Found by** a tester's random daily merges, in one of 14 runs.

**How it shows.** Three or more heads conflict in a table, and one forked before most rows were rewritten with equal values. The merge is refused, as it must be.
The report can claim renumbered rows, quote a value that no head has changed, and omit a conflicting cell.

**Cause.** Each head's base is its merge base with the earlier heads. The rule leaves out a head whose whole value it rejects. If that head was the only earlier one
with the commits of main, a later head was still merged against main, but into a table without main's edits. That table seemed to have undone them, which gave the old value in a conflict, and hid a real one.

**Fix.** After a rejection, the rule asks the merge for each head's base against the heads that remain. The key conflicts either way, so no hash changes.
A head that would have several bases keeps that of its step.

- Deciding from the contents alone failed on paper: a table does not show whether a base is older or newer than the merged heads.
- Merging only heads with equal bases after a rejection gives no false statement, but hides most conflicts of a fleet behind one malformed file.

The claim of renumbered rows was no effect of the number of heads. The rejected head and the stale one give it in a merge of two, as [KB36](bug-KB36-edits-resemble-renumbering.md) describes, and `stable_rows` ends it.

**Test.** `TestReportBesideARejectedHeadHasTheValuesOfTheOtherHeads` fails without the fix for the seeds whose hashes put the rejected head first.

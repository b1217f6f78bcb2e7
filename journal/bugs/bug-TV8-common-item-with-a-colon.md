# TV8: TN7 remains for items that contain a colon

**Found by** the third tester of the merge fixes.

**How it showed.** A URL that both sides added to a sorted list was written twice. Release 0.3 conflicts.

**Cause.** The fix of TN7 exempted lines with a label.

**Fix.** That exemption is deleted.

**Test.** Cases of `TestLineThatBothSidesAddedToAReorderedListIsWrittenOnce` fail without the fix. The tester's script passes.

**Cost.** Reordered records conflict, as in 0.3, if both sides add an equal line of a field that is sometimes unique.

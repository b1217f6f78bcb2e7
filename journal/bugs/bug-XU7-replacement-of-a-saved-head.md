# XU7: `repair` replaces a saved head by an older push

**Found by** the tester of the last fixes.

**How it showed.** After an earlier repair and new corruption of `lengths`, one server's branch moved to an unsaved push.

**Cause.** A ref from a checkpoint has no offset, so it seemed to precede every entry.

**Fix.** The fix of [XS5](bug-XS5-refused-rival-gets-the-branch.md) is undone. Its present fix needs a receipt from after the last repair.

**Test.** `TestSecondRepairDoesNotReplaceASavedHeadByAnOlderPartialPush` fails with the undone fix.

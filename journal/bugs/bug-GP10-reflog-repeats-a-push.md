# GP10: after an accepted loss, the reflog lists a push twice

**Found by** the fixer of repairs, from a tester's lead.

**How it showed.** On a pair, the push of the head to which `--accept-loss` had moved the branch back appeared twice. If one server had been empty, the second
one also replaced the entry of the accepted loss.

**Cause.** The two records were matched by ref and commit, and the branch had had that commit twice.

**Fix.** Equal moves are matched in order.

**Test.** `TestReflogListsEachMoveOnceAfterAnAcceptedLoss` fails without the fix, in both cases.

**Cost.** None.

# RM3: a backup revives the report of an accepted loss

**Found by** an independent tester of the marks.

**How it showed.** One server was restored from a backup that was taken between the loss of an entry and its acceptance. `repair --admit` exited 8, and named that commit.

**Cause.** The marks of the members are united, and a release applies only to the files of its own server.

**Fix.** The acceptance is now a stored fact, which each member gets after the release of the mark. A member that has the mark and lacks the acceptance has the earlier mark, and one that has both has a later one. That needs no clock, and adds nothing to a push.

**Rejected.** Ignoring the marks of a stale member: one of those can be the only evidence of a push that the other member has lost. A line in `absent`: it would excuse the loss of a later push of that head, which is [RM2](RM2-restored-commit-has-no-mark.md).

**Cost.** 64 bytes for each accepted mark, for good. A mark that lands after the acceptance of its own loss needs a second `--accept-loss`.

**Test.** `TestBackupRevivesNoMarkOfAnAcceptedLoss`, `TestAcceptanceInABackupHidesNoLossOfTheRestoredHead`.

# ZO4: a successor that became a copy again kept its role and its settings

- **Found by** an independent tester of the operator's tools.
- **How it showed.** After a move was given up, existing clones accepted the outdated copy, read old values and pushed there. A second move kept the settings of the first.
- **Cause.** The plain copy left `replaces-ID`, and the settings that the replacement had taken from the source.
- **Fix.** The run that makes an unused successor a copy deletes both.
- **Cost.** Nothing records which settings were taken, so the copy also loses its own. Clones accept it until a plain copy brings a new head.
- **Test.** `TestSuccessorThatBecomesACopyServesNoLabAndDropsItsSettings`.
- **A regression (ZF2).** A clone that had switched, and read the copy once more, lost the only evidence by which it accepts the old servers again. The copy now keeps that as `formerly-replaces-ID`: `TestCloneOfAFormerSuccessorReturnsToTheOldServers`.

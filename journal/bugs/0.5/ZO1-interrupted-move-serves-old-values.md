# ZO1: an interrupted move served old values, and one push then blocked it

- **Found by** an independent tester of the operator's tools.
- **How it showed.** `remote copy --retire-source` was killed after the retirement. A new clone of the new pair read an old value and synced. Each repeat then exited 3, and advised a merge on the retired source.
- **Cause.** Only a destination without any earlier run got `unfinished-rebuild`, and a move always begins with such a run.
- **Fix.** Each replacing run sets it, also the first one of a move, unless labs may be using the destination. A push can still precede it, so a retired source keeps a diverged branch under `recovered/`. That run is not complete, and records a loss for the dates.
- **Cost.** A copy whose replacement has failed needs `--allow-partial` until a plain copy or a repeat. A diverged tag still needs another destination, which `--retire-source` accepts.
- **Test.** `TestInterruptedMoveServesNoNewClone`, `TestInterruptedRebuildAfterAPlainCopyServesNoNewClone`, `TestRetiredSourceKeepsADivergedHeadOnItsSuccessor`.
- **A regression (ZF1).** A move that exited 3 kept the setting, which refused the pull for the advised merge. A run whose only failures are diverged refs now deletes it, unless the source is retired: `TestRefusedMoveLeavesItsDestinationReadable`.
- **A regression (ZF3).** A plain copy that overlapped a move deleted the setting in each attempt, so the two restarted each other for a minute. It now does so only at its start: `TestRunningCopyKeepsTheSettingOfALaterReplacement`.

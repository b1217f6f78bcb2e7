# YO3: an unfinished rebuild served new clones

- **Found by** an independent tester of the manual's procedures.
- **How it showed.** During a rebuild at the old URLs, a new clone exited 0, and `get` of a saved key exited 7. Its sync to `main` exited 0. Each repeat of the rebuild then exited 3, so no lab ever accepted the pair.
- **Cause.** Only the repository ID kept clients away from the pair, and a new clone knows none.
- **Fix.** A replacement of a new destination stores `unfinished-rebuild` in the snapshot that precedes its first slice. While that is set, a push and a read of heads exit 6.
  `--allow-partial` still reads, since the source may be lost before the rebuild ends. [ZO1](ZO1-interrupted-move-serves-old-values.md) and [ZO2](ZO2-unfinished-rebuild-passes-the-checks.md) extend this.
- **Cost.** One setting, and no request. A clone of release 0.5 ignores it: a required feature would have stopped those labs during the rebuild of their own remote, and only an upgrade may add one.
  Between `remote init` and the first write the pair is an empty remote. A push then makes the rebuild exit 2 before it has copied anything.
- **The same on the other side.** A rebuild from a copy whose first run had been killed exited 0 with nothing copied. It now needs `--allow-partial` unless the copy has a time. A return to servers in use does not, since it removes nothing.
  A run that meets a diverged branch stores no time either, so a copy that has had only such runs needs the flag although it is complete (YR3). The message says so. `TestKnownIssueRebuildRefusesACopyWhoseRunsHaveAllMetASplit` is expected to fail.
- **Tests.** `TestUnfinishedRebuildServesNoNewClone`, `TestRebuildFromAnUnfinishedCopyNeedsAllowPartial`.

| other option | why not |
|---|---|
| refuse each remote whose `copy-of-ID` has the time 0 | a live pair has that during a return of lost data, and so has an offsite copy of a source with a corrupt value |
| keep the pair stale until the end | the copy writes only to members in service, and each lab's maintenance would return it |
| give a diverged head a `recovered/` branch, as a return does | the rebuild would end, but the reads would stay wrong |

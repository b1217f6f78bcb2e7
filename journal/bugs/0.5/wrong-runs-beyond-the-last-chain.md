# A lazy merge got wrong runs beyond 65,536 chains

- **Found by** the independent check of 9dcd9345, by reading.
- **How it showed.** With 65,536 unmerged branches in the index, `ListRuns` missed a fork on a newer one. It was reproduced only in the package's test.
- **Cause.** A fork has 16 bits for each chain. A builder refused more chains, but a reader added them in memory.
- **Fix.** `startRun` fails at that limit for both, and the reader then walks the history.
- **Test.** `TestQueryBeyondTheLastChainGivesNoWrongRuns`. The limit [has since risen](N40-indexes-that-stop-growing.md) to 2^20.

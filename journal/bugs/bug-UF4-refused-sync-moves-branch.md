# UF4: a `sync` that exits 2 or 4 has moved its branch

**Found by** the reader of the promises, as a contradiction between two pages, and reproduced by the fixer of files.

**How it showed.** A sync merged, lost the race of its push, and was refused in the next round. If another command had switched branches or
committed meanwhile, the first merge stayed, although those exit codes mean that nothing has changed.

**Cause.** The merge was undone only on the current branch, and the error kept its class if that failed.

**Fix.** After a switch it is undone too. It must stay under another command's commit or staged change, so that case exits 1, with the same message.
The next sync exits 4.

**Test.** `TestSyncThatASwitchEndsUndoesItsEarlierMerge` fails without the fix. `TestConflictedSyncKeepsCommitMadeOnItsMerge` expected `ErrConflict`,
and now expects it from the next sync.

**Cost.** None.

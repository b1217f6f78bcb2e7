# N35: after a rebuild, a lab that has freed newer values saves nothing

- **Found by** the independent check of 9dcd9345.
- **Cause.** The lab's head descends from commits whose values neither the offsite copy nor the lab has. No server may take a head without its closure (I5), unless the gaps are listed as accepted losses.
- **Open.** The lab can thus go on in two ways. Both were run with the existing commands, as a watcher would run them by itself, beside an analyst's full clone that still had the values and synced afterwards.

| the lab | result |
|---|---|
| starts its branch again from the remote one, with its current values | It saves again. The analyst's sync then exits 4, on a key that only this lab has ever written, and the saved history ends up under `recovered/`. |
| accepts the loss | It saves again, with its history. But the freed value stays unreadable on the remote after the analyst's sync, although that clone has it. Each lab would also hash both servers. |

Without either step, the analyst's sync can restore those values, which is why the manual has it first. The lab and the servers have the same bytes whether or not such a clone exists, so only a person can end the wait without that harm.
A second branch for the new files would save them meanwhile, but `status`, `gc` and the analysts' merges would all have to know it. It was not built.

- **Test.** `TestKnownIssueLabWithAFreedValueSavesNothingAfterARebuild`.

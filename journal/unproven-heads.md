# Salvage gives a branch only to a proven head

**Problem.** In formats 1 and 2, an entry's outcome depends on all earlier entries. If every server loses the entry that won a race, a replay
accepts the loser. `repair` then exited 0 with a refused push on `main`, and the saved one off the branch (XS5, YG5, YQ5). Each earlier fix had
added an exception to the search for a better head.

| option | result |
|---|---|
| Further exceptions | Three known issues were already the gaps between them. |
| Stop, and let the operator choose | The operator knows less than the clones, and the common ancestor is safe in both histories. |
| Move every head of a corrupt record to `recovered/` | Too coarse for 600 branches. |
| **Require evidence** | Chosen. A head after a gap needs a receipt, a later push or an earlier checkpoint. Otherwise its branch returns to the last proven head. |

**How it was checked.** `TestRepairOfGeneratedRacesKeepsSavedHeads` races real pushes and zeroes the winner: release 0.4 fails 200 of 300
seeds, and the first version of this change none of 3,000. The ordinary simulation passed both, so it got a kind of schedule for this fault.

**What that found.** The first version failed 8 of its first 200 schedules. The guess that the generator covered the fault was wrong: its records fit
in one window. Replication and the scrub read the record in windows, and corruption shows only at a later entry that quotes a position.

- If a window ended between the gap and that entry, replication copied the refused entry to an empty disk, and from there back to the repaired server.
- Joining windows for replication alone left 3 failures in 1,000. The replay of a window cannot check a position before its base, so the scrub missed the corruption too.

A window now extends until its last gap is confirmed as a torn append or shown to be corruption: no failure in 1,000 schedules.
One of 3,000 further ones failed: the refused upload had been rolled back, and was restored from the other server's retained pack only after the
branch was examined. The examination is now repeated before a server returns to service.

**What remains.** A saved push that follows a gap and has lost its receipt stays under `recovered/` until a clone that has it fetches. A ref that the
refused push created stays, since no entry deletes a ref. Entries of releases before 0.4 announce no receipt, so only a later receipt displaces them.

**A related fault.** Replication took the outcomes of entries from tables that it had loaded before, and read the entries later. If the source's disk
was exchanged in between, it replayed a push that neither disk had accepted (seed 901479984 of release 0.4). It now checks the source's position after each window.

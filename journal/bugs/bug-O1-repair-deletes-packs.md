# O1: `repair` deletes the last copy of saved pushes

**Found by** the tester of the operator's tools.

**How it showed.** After `lengths` lost its end, `repair` in a clone that had not seen the head exited 0, and deleted the packs of the lost
entries.

**Cause.** Without their entries, saved bytes look like an abandoned push, and the run that cleared the stale flag rolled them back.

**Fix.** Before the flag is cleared, each pack with uncommitted bytes gets the marker `packs/ID.retained`, which every rollback obeys. A new
kind of schedule cuts the end of `lengths`. It found two cases in which a lazy clone could not restore from a retained pack: a rebuild by
hash came before the copy of the slice, and a plan gave a commit up after one link to a descendant's slice. Both are fixed.

**Test.** `TestRollbacksKeepThePushesWhoseEntriesAreLost` fails on 0.3. The script passes. `TestLastCopySchedules` passes, and catches the
mutation that omits the markers. Changed fault test: `findLeftover` required that no uncommitted byte remains, which contradicts this fix.
It now exempts a marked pack, and only on a server that has lost data.

**Cost.** Uploads that were abandoned at the time of a loss stay until the markers are removed. A loss that nothing witnesses still looks
like an abandoned push.

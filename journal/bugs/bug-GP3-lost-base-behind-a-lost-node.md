# GP3: a new clone is never saved after an accepted loss

**Found by** the simulation, once it destroyed runs of records.

**How it showed.** `status` in a new full clone named both servers as lost after a successful sync.

**Cause.** A lost tree node hid a corrupt value, so `--accept-loss` did not list it. The clone reached it as the base of a delta, and stored it as a new finding.

**Fix.** If a commit has lost a node or a chunk list, every object of its uploads that has no copy is listed.

**Test.** `TestLostDeltaBaseBehindALostTreeNodeIsNoNewLoss` fails without the fix.

**Cost.** A longer list.

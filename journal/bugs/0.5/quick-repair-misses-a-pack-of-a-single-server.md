# `repair --quick` exits 0 although a single server lacks a pack

**Found by** a tester's lead, and reproduced with the real programs.

**How it showed.** With the pack of the head or an older one deleted, `repair --quick` exited 0, and `remote status` then exited 8.

**Cause.** A quick repair finds missing files by the other member's listings. The inventory stood in for those only on a single server that was stale.

**Fix.** It does so in service too, and a short or missing pack makes the repair hash the server. A pair whose servers both lack a pack is still left to the scrub and to `remote status`, as `TestKnownIssueQuickRepairMissesAPackThatBothServersLack` shows.

**Cost.** A listing of each pack directory, and the headers of the moves that the stored inventory lacks. An intact server has no byte hashed.

**Test.** `TestQuickRepairOfASingleServerInServiceFindsAMissingPack`.

## A corrupt index file is no problem

The same list had `verify`, which exits 0 for a corrupt `.index`. That is right, since the file is a copy of headers and tables, which each reader checks against their digests.
With every such file flipped in places, zeroed or random, on one server and on a pair, a full clone passed `verify` and a lazy one returned the right values. No repair writes the file again.

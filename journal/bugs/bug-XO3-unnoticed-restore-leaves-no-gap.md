# XO3: after the documented restore of every server, a date gives a wrong value

**Found by** the fifth tester of the operator's tools. It is the rest of [O6](bug-O6-date-after-restore.md).

**How it showed.** The operator's `repair` came before any clone that had seen the lost pushes. `BRANCH@{DATE}` gave the backup's head for the lost time, and `reflog` did not warn.

**Cause.** Only a stale flag or a push of lost commits recorded a gap. `repair` deleted `packs/restored`, the only evidence.

**Fix.** Readers take that marker for a gap. A step, or the rollback that deletes it, first appends loss markers. One states the marker's time, since a lab may have
pushed between the restore and that entry.

**Test.** The four cases of `TestRestoreThatOnlyItsMarkerShowsIsAGap` fail without the fix. The script passes.

**Cost.** One more request to each server in a step, a `reflog` and the lookup of a date. After the restore of a complete backup of every server, the dates from each
branch's last push to the next step exit 2 as well.

**Limit.** A restore without that marker, which no clone notices, gives the bytes of a history without the lost pushes.

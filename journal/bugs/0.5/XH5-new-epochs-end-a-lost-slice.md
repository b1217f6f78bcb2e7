# XH5: new epochs end the scrub's report of a slice without an intact copy

**Found by** an independent tester.

**How it showed.** `maintain` and `remote status` exited 8 for a value that both servers had lost. After a bad sector in an earlier entry of a record, both exited 0, while `get` of that value exited 8.

**Cause.** The scrub starts new epochs for such an entry. Its file counted for one epoch, since it took every new epoch for a return to service, which settles what the scrub has found.

**Fix.** What the scrub or a repair has found on a member in service outlasts every epoch. Only the hash of a stale member, which its return settles, does not. The file says which it is. Both passes still start again.

Two earlier rules inferred that, and testers broke each:

| rule | why it failed |
|---|---|
| A return to service ends the report, since the other member's file still has it | Both members can return, one after the other, before a new pass has reached the slice. |
| A return keeps the list, unless a repair has written it | The list is empty while the next pass runs, when only the earlier count is reported. A repair in service writes it too. |

Keeping the member out of service instead would stop every saved push for an old loss that is already reported.

**Cost.** A slice that a return has restored, or a settled loss in the file of a restored backup, is reported until the next pass or a full repair has ended.

**Tests.** `TestLostSliceIsReportedAfterEachServerHasReturnedToService`, and `TestLostSliceIsReportedAfterNewEpochsUntilItIsSettled`, which also checks that a repair and an accepted loss end the report.

# N3, DV4: a healer's move lands after the return to service

**Found by** seed 7000040200102, and on the real programs by the independent check of 9dcd9345.

**How it showed.** One healer returned a server to service while another's replacement of its head was in transit, so a branch in service dropped a commit. A killed healer's unsynced line in `absent` also counted for a return, and a power loss then removed it.

**Cause.** The return excluded no other writer, and took readable bytes for durable ones.

**Fix.** The move fences `state`, and the return fences every record ([fenced-return.md](../../fenced-return.md)). The return syncs `absent`, and a failed fsync of that file takes the server out of service.

**Tests.** `TestNoHealerReplacesAHeadAfterTheReturnToService`, `TestNoReplacementLandsAfterAReturnToServiceAtAnyAppend`, `TestReturnToServiceSyncsTheListOfBrokenMoves`, `TestFailedSyncOfTheAbsentListTakesTheServerOutOfService`.

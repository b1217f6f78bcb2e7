# UO6: `lost-heads` outlives a return to service, and blocks the next healing

**Found by** the second tester of the operator's tools. It is a regression of TO8's fix.

**How it showed.** A lab stored a lost head during the operator's `repair`, which ignored it. At the next loss that head kept the server out of
service, although the other one was intact.

**Cause.** A step read the file only at its start, and the file did not say to which loss it belonged.

**Fix.** A step reads it again before it returns a server to service. The file has a position of the length record, and expires with the first
return to service after that.

**Tests.** `TestRepairRequiresALostHeadThatIsStoredWhileItRuns` and `TestLostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing` fail without the
fix. The script passes.

**Limit.** A head that is stored after that last read does not keep the server out of service. Its clone still reports it, and pushes it back if it can.

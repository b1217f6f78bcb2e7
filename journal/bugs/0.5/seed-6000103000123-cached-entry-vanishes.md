# Seed 6000103000123: a listing shows a head that no server has

**Found by** seed 6000103000123 of the simulation.

**How it showed.** A clone had appended a barrier behind the entry of another writer. The writeback of that entry had failed, and a power loss zeroed it. The clone read only behind its barrier.

**Cause.** A barrier does not sync pages whose earlier fsync has failed, and the writer that got that error had lost the reply.

**Fix.** A read begins at the base of the cached entry, unless that is the clone's own, or has a receipt or a confirmation.

**Cost.** No request. Such a read is about 500 bytes longer.

**Tests.** `TestReaderDoesNotKeepAnUnconfirmedEntryThatPrecedesItsBarrier`.

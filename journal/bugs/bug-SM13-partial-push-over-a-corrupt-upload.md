# SM13: a partial push reports a server whose copy of an interrupted upload is corrupt

**Found by** the simulation, as seed 901133517.

**How it showed.** A push was killed after its entry, bit rot then hit its upload, and the other server was down. The next push said "saved on" that server.

**Cause.** The uploads of earlier sessions were read back only before exit 0.

**Fix.** A partial push that follows an interrupted one reads them back too, and sends what is unreadable.

**Test.** `TestPartialPushRestoresTheCorruptUploadOfAnInterruptedOne` fails without the fix, and the seed passes with it.

**Cost.** After each interruption during an outage, one push reads back that lab's unsaved commits.

# SM6: the simulation cannot decode a delta that precedes its base

**Found by** the simulation, with seeds 900076969 and 900138895 at 2b23c67.

**How it showed.** The auditor reported that a committed slice did not match its table, with a missing object.

**Cause.** A fault of the auditor. A periodic commit of lengths included a delta whose base the same upload had not yet sent. No head referred to it. The
auditor already permitted a delta without a committed base, but had to find that base among the sent bytes.

**Fix.** This changes a fault test. The auditor takes such a base from the store of a client, so it still hashes every committed record at once. The delta
joins no closure without a committed base, so a head that needs it still fails promise 2. A first fix postponed the check until the base was sent. That was
weaker: a delta whose base was never sent was never hashed.

**Test.** The seeds pass, and the mutations are still reported.

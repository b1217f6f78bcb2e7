# YO7: `remote upgrade`, `repair --quick` or `set-url` ends the report of corruption

**Found by** the tester of the operator's tools.

**How it showed.** `verify` had found a corrupt slice header. After one of those commands and a sync, `status` said saved, and `verify` still exited 8.

**Cause.** Any later epoch ended a finding that names no object, and a new URL had no findings.

**Fix.** Such a finding ends only once a pass of the scrub has begun in a later epoch, as that of each full `repair` does. A new URL gets the findings of the one that it replaces.

**Test.** `TestFindingOutlastsCommandsThatRepairNothing` fails without the fix. The script passes.

**Cost.** While there is such a finding, a transfer also reads the scrub cursor.

**Limit.** A routine pass that begins in a later epoch also ends the report, before it has reached the corruption. So does any later epoch of a remote with an accepted loss.

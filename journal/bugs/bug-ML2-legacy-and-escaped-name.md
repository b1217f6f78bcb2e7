# ML2: a JSON name in Latin-1 and its escape merge as two fields

**Found by** the sixth tester of the clients, as a lead.

**How it showed.** One side added `"\xe4"`, and the other `"\u00e4"` with another value. Both stayed. A deleted field also returned if the other side had escaped it.

**Cause.** An escape is ASCII, so the check of mixed encodings did not see it.

**Fix.** `checkNameEncodings` makes that a conflict.

**Test.** `TestLegacyNameConflictsWithAnEscapedOne` fails without the fix.

**Cost.** Such versions conflict even if the names differ.

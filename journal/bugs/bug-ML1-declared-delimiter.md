# ML1: a merged table declares another delimiter than it has

**Found by** the sixth tester of the clients, as a lead.

**How it showed.** One side added Excel's `sep=,`, and the other saved with semicolons. The result had both.

**Cause.** The line merged as a title.

**Fix.** `checkDeclaredDelimiter` makes that a conflict.

**Test.** `TestDeclaredDelimiterMustMatchTheRows` fails without the fix.

**Cost.** None.

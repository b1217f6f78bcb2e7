# YL10: a cell's resolution with `value_base64` or `file` replaces the whole table

**Found by** the sixth tester of the clients.

**How it showed.** A line with `row`, `column` and `value_base64` saved the cell's text as the whole value, with exit 0.

**Cause.** Those two members always gave the whole value, and the location was dropped for lack of a choice.

**Fix.** Such a line exits 2.

**Test.** `TestResolveFileRefusesAWholeValueWithALocation` fails without the fix. The tester's script passes.

**Cost.** None.

# YF7: a corrupt tree of an earlier commit stops an import

**Found by** the tester of the last fixes of clients.

**How it showed.** `import` of an edited file exited 8. It was a regression of the search of KB18.

**Cause.** The search tolerated only absent objects.

**Fix.** It tolerates corrupt ones too.

**Test.** `TestCorruptEarlierTreeStopsNoImport` fails without the fix.

# WL4: a new row lands below the other side's new header

**Found by** the fourth tester of the clients.

**How it showed.** One side appended a header with fewer columns and its rows. The other side's new row was written below that header.

**Cause.** A later header with fewer names is an ordinary row.

**Fix.** A new row that names the key columns, and is not the table's header, conflicts with any row that only the other side added.

**Test.** The case "new header" of `TestAmbiguousEditsOfATableConflict` fails without the fix.

**Cost.** That also conflicts if the other row belongs above it. A footer or comment is still an ordinary row, which a new row can follow.

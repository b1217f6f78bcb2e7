# XN1: `union` moves a field into a new record that has a title

**Found by** the tester of the seventh merge fixes.

**How it showed.** Each record was `# Sensor N`, `serial =`, `c0 =`, `c1 =`. One side's new `c2` landed in the other side's new record.

**Cause.** The first fix of [MR12](bug-MR12-titled-records-conflict.md) turned the check of sections off, and relied on inferred records. Fields with one leading word have none.

**Fix.** The check always runs. If it fails, it is repeated with the titles as headings.

**Test.** The cases "numbered fields", "rows below a field" and "rows like the title" of `TestUnionMovesNoFieldIntoANewRecord` fail without the fix.

**Cost.** That second pass.

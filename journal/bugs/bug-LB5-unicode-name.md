# LB5: `export --delete` deletes an edited file whose name is NFD

**Found by** the tester of one lab machine, and the tester of outside reports (OS1).

**How it showed.** The edit was deleted, and a second file got the old value.

**Cause.** Only import matched the names of files with keys in another normalization form.

**Fix.** Export uses the same matching, through `NameMap`, and both also look in the record.

**Test.** `TestExportFindsFileInOtherNormalizationForm` fails on 0.3. Both scripts pass.

**Cost.** An export lists each directory that has such names.

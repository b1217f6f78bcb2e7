# TW2: two prefixes of equal length

**Found by** the third tester of files.

**How it showed.** After `import tables/test --prefix prod/`, an export kept the unedited `tables/prod/gain`. Release 0.3 updated
it.

**Cause.** The fix of TG2 compared only the lengths of a shared directory's two key prefixes.

**Fix.** `forgetAliases` compares their bytes too.

**Test.** `TestPrefixOfEqualLengthIsNoAlias` fails without the fix. The script passes.

**Cost.** None.

# XL3: an import of an export closes a shared clone

**Found by** the tester of the clients.

**How it showed.** After `export files; import files`, `.bkv` had mode 2700 instead of 2770.

**Cause.** The export was more private than the repository, so the import took its files for secrets.

**Fix.** If a group can read `.bkv`, exported files get that group and mode 0640.

**Test.** `TestImportOfAnExportKeepsAGroupCloneOpen` fails without the fix, and the script passes with it.

**Cost.** Two system calls for each new file of such an export.

# XL6: `export --delete` misses a directory in another normal form

**Found by** the tester of the clients.

**How it showed.** With the prefix `Zürich/` in NFC and the directory in NFD, the file of a deleted key stayed, with exit 0.

**Cause.** Paths were compared with the prefixes by their bytes.

**Fix.** They are compared in NFC, and the file's key decides whether it is selected.

**Test.** `TestExportDeletesUnderAPrefixInAnotherNormalForm` fails without the fix, and the script passes with it.

**Cost.** None.

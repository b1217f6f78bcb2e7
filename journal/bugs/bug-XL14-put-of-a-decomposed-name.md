# XL14: `put --file` records no version of a name in another normal form

**Found by** the tester of the clients, as a lead from the code.

**How it showed.** After a `put` of an NFD file under its NFC key, a commit and a revert, `import` undid the revert.

**Cause.** The file's name was compared with the end of the key by its bytes.

**Fix.** Any normal form of the names of the file and its directories matches.

**Test.** `TestPutOfAFileInAnotherNormalFormRecordsItsVersion` fails without the fix.

**Cost.** None.

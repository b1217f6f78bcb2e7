# H6: an unchanged file undoes a colleague's saved change

**Found by** the tester of histories.

**How it showed.** After an export of a commit that the branch lacked, an import staged the untouched file over a colleague's revert.

**Cause.** The record had one commit for exports and imports. If the branch lacked it, the merge base became the base of every file.

**Fix.** Only imported versions have an origin. An exported file is unchanged on every branch.

**Test.** `TestFileExportedFromAnotherBranchIsNoEdit` fails on 0.3. The script passes.

**Cost.** A record of 0.3 does not tell the two apart, so such a file is a conflict until it is exported or imported again.

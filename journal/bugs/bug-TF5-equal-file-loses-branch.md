# TF5: a file that equals its committed key loses its branch

**Found by** the tester of the file fixes.

**How it showed.** A merge on another branch dropped a row.

**Cause.** The first fix gave such a file no origin.

**Fix.** Its origin is the current commit.

**Test.** `TestFileThatEqualsCommittedValueRemembersBranch` fails on the first fix. The script passes.

**Cost.** A first import of equal files writes their origins.

# TR5: an earlier release returns servers to service without a lost head

**Found by** the tester of the repair fixes.

**How it showed.** TO8 remained with the maintenance of 0.2 and 0.3.

**Cause.** They ignored the new field of the scrub cursor.

**Fix.** The head is also listed as a missing commit, which they obey, and the heads have a file that they do not rewrite.

**Test.** The test of TO8 checks that entry. The script passes.
The test fails if the head is not listed as missing.

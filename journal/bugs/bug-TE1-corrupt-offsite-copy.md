# TE1: `remote copy` does not rewrite bit rot on the copy (open)

**Found by** a tester who followed the guide to an offsite copy.

**How it shows.** Flip a byte in a data file of the copy, and run `remote copy` again. It exits 0, and `verify` of the copy still exits 8, although the source is intact.

**Cause.** A repeated copy reads only the moves that the destination lacks, and no clone scrubs the copy.

**Not fixed.** docs/backups.md says to verify the copy, and to run `repair` on it in a full clone.

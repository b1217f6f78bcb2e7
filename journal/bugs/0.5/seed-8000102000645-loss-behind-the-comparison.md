# Seed 8000102000645: a member loses a file behind the position of its comparison

**Found by** the simulation, with two pack directories in a batch.

**How it showed.** A step had compared a directory, the member then lost a range file there, and a repair three minutes later returned it without that slice.

**Cause.** The repair continued from the stored position, and no later step looked at that directory again.

**Fix.** A repair compares all listings itself. A step stores each directory's digest, and every step that may end the return lists the earlier ones again, the most recently
changed first, within its time limit. In a store too large for that, a file that is shortened in place during the return is left to the scrub, which follows at once.

**Tests.** `TestFileThatIsLostAfterItsComparisonIsCopiedBeforeTheReturn`.

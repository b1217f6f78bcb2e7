# LB16: a partial line of over 64 KiB is imported

**Found by** the tester of one lab machine.

**How it showed.** The partial line was staged, and not listed as growing.

**Cause.** Only the last 64 KiB were searched for a line ending.

**Fix.** The search continues to the start of the file.

**Test.** `TestLongIncompleteLineIsLeftOut` fails on 0.3. The script passes.

**Cost.** An unfinished text file without a line ending is read once more.

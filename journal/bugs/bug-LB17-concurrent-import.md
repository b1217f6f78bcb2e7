# LB17: a `reset` or second import during an import drops lines

**Found by** the tester of one lab machine.

**How it showed.** A log lost a line for good.

**Cause.** The import merged with a base that it had read before it took the write lock.

**Fix.** It reads the record again under the lock, and skips a file whose entry has changed as `changing`.

**Test.** `TestResetDuringImportDropsNoLine` fails on 0.3. The script passes.

**Cost.** Such an import exits 9, and the next one stages the file.

# LB4: storing a value again leaves its corrupt record

**Found by** the tester of one lab machine.

**How it showed.** `get` still exited 8.

**Cause.** A batch that changed no key returned without flushing the new record.

**Fix.** Such a batch flushes.

**Test.** `TestUnchangedPutReplacesCorruptRecord` fails on 0.3. The script passes.

**Cost.** None. A lazy clone's import still does not store a value that its key already has; use `put`.

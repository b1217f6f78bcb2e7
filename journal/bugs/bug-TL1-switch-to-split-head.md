# TL1: `switch main:2` and a sync take both servers out of service

**Found by** the tester of clients.

**How it showed.** `switch main:2` created a local branch from the second head of a split. Its push appended an entry that no client could
decode, so both servers counted as having lost data.

**Cause.** `Switch` did not validate a name that it took from a tracking ref, and only the decoder of entries validated ref names.

**Fix.** `Switch` and `Push` validate the name. `Entry.Encode` decodes each commit entry before it is sent, so no field of one can damage a
record.

**Test.** `TestEntryThatNoClientCouldDecodeIsNotEncoded` and a step of `split_options.txtar` fail without the fix. The tester's script
passes.

**Cost.** One decoding of each commit entry.

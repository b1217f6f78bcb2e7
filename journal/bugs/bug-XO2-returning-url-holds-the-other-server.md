# XO2: clones refuse a replaced server's machine as the other server

**Found by** the fifth tester of the operator's tools.

**How it showed.** C replaced A. Later the wiped A replaced B, at its own URL. Every clone that had used A exited 2, and no `set-url` helped.

**Cause.** A returning URL kept its stored state, with the index of the first server.

**Fix.** If both URLs of a `set-url` have shown the same server, the returning one counts as new. If that does not single one out, both do.

**Test.** `TestReplacedServerCanReplaceTheOtherOne` fails without the fix. The script passes.

**Cost.** A mistaken `set-url` with two known URLs of one server discards that state too. A clone that missed the first replacement exits 2 until it has fetched from C alone.

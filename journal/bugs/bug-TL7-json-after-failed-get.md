# TL7: `--json get` prints invalid JSON after a failure

**Found by** a later tester of the local store and lazy clones.

**How it showed.** The error object continued an open line, and `get --batch` printed none.

**Cause.** `streamLine` returned inside its line, and `runGetBatch` suppressed the error object.

**Fix.** The line ends with an `error` member, which import refuses, and `--json get --batch` ends like any failed command.

**Test.** `TestLineOfUnreadableValueIsValidJSONWithError` fails on 0.3. The script passes.

**Cost.** `--json get --batch` has one more line after a failure; file_selection.txtar expects it.

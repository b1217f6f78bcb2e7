# XL7: a command whose output fails does not say that it took effect

**Found by** the tester of the clients.

**How it showed.** `commit` with stdout on a full disk exited 1 with only that error, although it had committed.

**Cause.** The error of the last flush was reported as the command's.

**Fix.** The message says that only the output failed.

**Test.** `full_output.txtar` fails without the fix.

**Cost.** None.

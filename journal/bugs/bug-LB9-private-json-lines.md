# LB9: private JSON Lines leave `.bkv` readable

**Found by** the tester of one lab machine, and the tester of clients (CL18).

**How it showed.** `.bkv` kept the mode 0755.

**Cause.** Only a reader reached `ImportJSONLines`, so nothing checked the mode.

**Fix.** `ImportJSONLines` and `Put` check any input that is a named regular file, also on stdin. As for `put --file`, the modes of its
parent directories are not checked.

**Test.** `TestPrivateInputFileClosesRepository` fails on 0.3. Both scripts pass.

**Cost.** `put KEY < FILE` now also closes a shared repository if FILE is private.

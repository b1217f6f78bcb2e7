# O5: `--accept-loss` runs on half a pair

**Found by** the tester of the operator's tools.

**How it showed.** In a clone with one URL, it moved a saved tag that the other server had intact.

**Cause.** `acceptLoss` did not require the other server.

**Fix.** It exits 8 without both servers, and moves nothing.

**Test.** `TestAcceptedLossNeedsBothServers` fails on 0.3. The script passes.

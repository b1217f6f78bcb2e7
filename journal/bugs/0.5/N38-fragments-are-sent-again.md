# N38: an interrupted push sends the fragments of a slice again (open)

**Found by** the independent check of 9dcd9345.

**How it shows.** On a link that resets large requests, a push is killed after three quarters of a slice. The next one sends all of it.

**Cause.** A push resumes whole parts only. It plans a new slice for the rest, with a new nonce and address, so no earlier fragment fits.

**Fix.** None was built.

| option | why not |
|---|---|
| Store the nonce and the address, encode the slice again, and skip the fragments that exist | A push must send or read back [every byte](../../../docs/architecture.md#every-byte-of-a-changed-value). Reading those fragments moves as many bytes as sending them, so it gains only on an asymmetric link. The test, which counts sent bytes, would pass without that gain. |
| Store the largest request that has succeeded, so that the next push plans small parts | It helps only from the second kill on, and shrinks the parts on a link that has recovered. |

**Test.** `TestKnownIssueInterruptedPushSendsTheFragmentsOfASliceAgain`.

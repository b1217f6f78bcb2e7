# ZO11: a return of several accepted losses exited 1

- **Found by** an independent tester of the operator's tools.
- **How it showed.** `remote copy --replace` failed with "the source has the object". A repeat succeeded.
- **Cause.** The parallel search ended with an error value at its first find. The cancelled reads returned that value, and it counted as a failure of the source.
- **Fix.** The search ends with a flag.
- **Cost.** It waits for the reads that are running.
- **Test.** `TestReturnRestoresSeveralAcceptedLosses`.

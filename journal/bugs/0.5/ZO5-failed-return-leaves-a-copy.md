# ZO5: a return that exited 8 left the live pair marked as a copy

- **Found by** an independent tester of the operator's tools.
- **How it showed.** Both servers had lost a value that was newer than the offsite copy. The return exited 8, and a lab's repair restored the value. The pair then refused recent dates and `remote gc`.
- **Cause.** The problems of the repair ended the run before its replacement.
- **Fix.** While every server is in service, a return reports them after the replacement, as it does a newer lost push. The manual says to repeat it after any other error.
- **Cost.** None.
- **Test.** `TestReturnThatLacksANewerValueLeavesNoCopy`.

# ZO3: a move could not end if an old server failed after the retirement

- **Found by** an independent tester of the operator's tools.
- **How it showed.** `--retire-source` exited 6 for the dead server, and the manual's `--replace --allow-partial` exited 8 for the retired one. No lab could save.
- **Cause.** Only `--retire-source` read past a move notice.
- **Fix.** `--replace --allow-partial` does too, and the error names it. A retirement of only the reachable server was the other option. It would exit 0 although the other may still serve its heads.
- **Cost.** The successor records a loss, and so refuses the dates since its last complete copy.
- **Test.** `TestReplacementCompletesAMoveWhoseRetiredServerHasFailed`.

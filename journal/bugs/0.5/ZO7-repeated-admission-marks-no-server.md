# ZO7: a repeated admission did not mark the replaced server

- **Found by** an independent tester of the operator's tools.
- **How it showed.** `repair --admit` was killed while the old server hung. Its repeat exited 0 without a warning, and that server still served its heads.
- **Cause.** An admission that found no new directory returned before that step.
- **Fix.** An explicit one runs it too. A clone that has stored no directory of the old server still cannot: only the first admission knows which one it has replaced.
- **Cost.** A repeat waits a few seconds for an old server that is silent, and warns again.
- **Test.** `TestRepeatedAdmissionMarksTheReplacedServer`. `TestKnownIssueRepeatedAdmissionMarksNoServerThatItsCloneHasNeverStored` is expected to fail.

# ME5: `revert A..HASH` undid another lab's commit

- **Found by** the independent check of 9dcd9345.
- **How it showed.** HASH was the head of a local branch that had pulled a lab, and was pushed only within `main`. The revert exited 0 and deleted the lab's keys.
- **Cause.** An end that only the current branch had pushed counted as that branch's own history.
- **Fix.** Only the current head, or a head in the branch's reflog, counts so. For any other hash, a commit that another branch has pushed first is refused.
- **Test.** `TestRangeThatEndsAtAHashLeavesAnotherLabsCommit`.

# TL2: after `push --all`, a commit was assigned to the wrong lab

- **Found by** a tester of the clients, at 9dcd9345.
- **How it showed.** `--exclude` merged the excluded lab's commit, and `revert A..B` undid another lab's.
- **Cause.** The moves of one push have the same order. The tie was broken by ancestry, which shows a pull only if that was from the remote.
- **Fix.** Moves that tie on one server are all owners. Ancestry decides only between the first moves of different servers.
- **Test.** `TestBranchesOfOnePushBothOwnTheirSharedCommits`.

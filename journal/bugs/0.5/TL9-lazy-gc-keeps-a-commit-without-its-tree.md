# TL9: a lazy `gc` kept a dropped commit without its tree

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** After `reset --hard` and `gc`, `bkv branch NAME HASH` exited 8 and advised `verify`, where a full clone exits 7.
- **Cause.** A lazy clone keeps every commit, since it cannot tell a dropped one from part of a deferred history.
- **Fix.** A reset has proved that no server has its dropped commits, and stores them in the side file `dropped-commits`. A collection frees those. `branch -D` adds the commits that no fetched or sent head contains, as far as the stored history shows that.
- **Test.** `TestLazyCollectionFreesADroppedCommitWithItsTree`, `TestLazyCollectionFreesTheUnpushedCommitsOfADeletedBranch`.

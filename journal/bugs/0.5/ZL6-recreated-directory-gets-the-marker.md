# ZL6: a directory that was recreated just before its marker's write conflicted for good

- **Found by** an independent test, in 2 of 523 recreations beside a busy watcher, and always with a delayed `lsetxattr`. It is a third case of [TS13](TS13-directory-is-recreated-while-it-is-marked.md).
- **Cause.** The marker reached the new directory. The same command then noticed the replacement, and recorded that no directory matches. A directory with the expected marker never counted as recreated, so the former versions were dropped.
- **Fix.** A directory that is recorded as matching none, and has this clone's latest marker, counts as recreated. No other clone has marked it since. An earlier value of a key, and a key that somebody else has changed, still conflict.
- **Cost.** If the replacement in that instant is a directory that another clone has marked, that marker is overwritten unseen. Only those two checks then protect its keys.
- **Test.** `TestDirectoryThatGetsTheMarkerOfItsPredecessorCountsAsRecreated`. The tester's race script found no conflict in 405 rounds.

# Whose commit is it? `--exclude` and `revert A..B`

**Problem.** A commit does not name its branch, and no hash may change. Release 0.4 inferred the owner from the reflog, copy flags, clocks and
authors: 927 lines with 17 bugs. Two were open. With a shared author, `--exclude` merged a lost push silently (TN5). A backup remote made `revert` refuse (YN2).

**The fact that decides the design.** Lab 17 commits C, its push reaches one server, lab 18 pulls C and pushes, and that server is lost. If lab 18 had made C
itself, every remaining byte would be the same, except perhaps the author. So no rule is right in both histories, and only a refusal is safe in both.
The work is to make that refusal rare, without a guess.

| option | result |
|---|---|
| The graph alone: refuse if the merge adds an ancestor of a fetched excluded head | Defines TN5 away, and merges unfetched pushes, which 0.4 refused. It also refuses to exclude a lab that has pulled `main` while the local `main` lags. |
| Refuse every exclusion after a loss | Built for 0.4 and dropped (WG2): one replaced disk disables the flag for ever. |
| Refuse until the excluded branch has pushed again | Wrong if that push comes from a second clone (`TestAdviceExcludesTheLabThatHasALostPush`). |
| Store the branch in the commit | Changes hashes, and says nothing about old commits. |
| **Bound the unseen pushes by the graph** | Chosen. |

**The bound.** A push only fast-forwards. So a push that the clone cannot see (unfetched, unreachable or lost) descends from an earlier head B in the branch's
own record. A merged head that does not descend from B cannot contain that push. In the usual case the excluded lab has an unmerged head, nobody descends from it, and the
check needs no server: 0.4 read the whole reflog for every `merge --exclude`. After a loss there is an upper bound too. A lab can have pulled the push only before
the loss, so its first head after the loss has that push. Once those heads are merged, the loss restricts nothing (`TestLossStopsRestrictingExclusionsAndReverts`).

**Shared commits** still use the order of the reflog, which a format without a common order may give as a tie. A tie is broken by the graph: a pull takes a whole head,
so the branch whose first head descends from the other's has pulled. What remains tied has several owners, and is refused.

**Cost.** More refusals, each with a remedy. A lab that merely descends from B is refused although its author differs: `--exclude-fetched-only` overrides that.
`revert A..B` refuses while a server is down (also with `--allow-partial`), for the commits up to a lab's first push after a loss, and if another branch has an earlier unfetched push.
`revert --author` needs no record, and covers those cases.

**A first version was wrong.** It checked only each merged branch's own first head after the loss. A third branch that is not merged can pass the lost push on later
(`TestExclusionRefusesALostPushThatAThirdBranchHasPassedOn`), so the heads of every branch up to that point count.

It also took the surviving server's last head for B. If two clones had pushed to different servers, the lost head does not descend from that one
(`TestExclusionRefusesTheLostHeadOfASplitBranch`), so B is now the last head whose push compared both servers.

**Not covered** (`TestKnownIssueExclusionMergesTheLostHeadBesideAKilledPush`): that last push is itself killed between the servers, a second clone of the branch then pushes to the other server alone, and that server is lost. Covering
it needs a record that a push was saved on both servers, which only the witnesses of format 3 [give](bugs/bug-TN5-exclude-after-replacement.md).

**A wrong guess.** I expected the new code to be half as long. Without authors and copy flags it is about as long as the old, because the bound is new. Its gain is that it reads
the remote through one function, and trusts no author or clock.

**`revert --author`** combines the consecutive changes of each key, so a log that a lab rewrote all day is one three-way merge. A key that others changed in between, such as a shared table, takes
one round for each run of changes. Reverting commit by commit would need a resolution for each.

**Tests.** `TestRevertedRangesHaveOnlyTheirOwnersCommits` now also tries each exclusion during outages and after a replacement, with shared and distinct authors. It passed 40 histories.

# ME2, TL10: a lab's part was wrong or refused with several merge bases

- **Found by** the independent check of 9dcd9345 (ME2), and a tester of the clients (TL10).
- **How it showed.** After a conflict, `merge --dry-run --stat` showed other labs' merged changes as the lab's. `diff A...B`, `revert A..B` and `cherry-pick A..B` exited 2.
- **Cause.** The preview compared with the first base, and the others required one base.
- **Fix.** All use `merge.ComputeVirtualBase`, the base tree of the merge itself. The preview does so without a conflict too, so it shows the lab's changes since it diverged, as with one base. A key on which the bases conflict is compared with the current branch, and makes `revert` and `cherry-pick` exit 2. `diff A...B` stores that tree as an unreferenced commit, so with several bases it needs write access to the clone.
- **Test.** `TestChangesSinceSeveralMergeBasesAgreeWithModel`.

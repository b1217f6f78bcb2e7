# RA8: `revert --author` kept a change beside another lab's restored value

- **Found by** the review of the fix of ME1, which compared random histories with release 0.5. That release is not affected.
- **How it showed.** One lab changed a key without a rule. Another changed and restored it on its own branch. After their merge, `revert --author 'lab-*'` exited 0, and kept the first lab's value.
- **Cause.** The second lab's commits combine to a change from a value to itself. As the newest change it gave the base, which was then equal to the target.
- **Fix.** Such a change is dropped before the inverse is computed.
- **Test.** `TestRevertUndoesAChangeBesideARestoredValue`.
- **Left for [RA9](RA9-revert-of-concurrent-branches.md).** Changes combined only if they were consecutive in the log. Of 1,500 random histories, 13 that 0.5 reverted gave a conflict, some of them rightly. All were among the histories whose values repeat.

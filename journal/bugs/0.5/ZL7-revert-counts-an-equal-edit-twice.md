# ZL7: `revert --author` exited 0, and kept or brought back the author's own value

- **Found by** an independent tester's fuzzer, in 7 of 15,518 reverted keys. Release 0.5 has it too, but reverts some of those histories correctly, so the fix of [RA9](RA9-revert-of-concurrent-branches.md) had widened it.
- **How it showed.** A lab withdrew a bad gain on two branches, and set it again on one. The revert of all its commits left the bad gain.
- **Cause.** A merge counts an equal edit of two branches once, but each was inverted. The second inverse restored a value that the author had written. The history was read only for a conflict, and this result was clean.
- **Fix.** A key whose selected changes are concurrent is decided by the history first, as a conflict already was. Where that gives no value, the result of the inverses is checked:
  an element that only the selected commits have edited must be as before the oldest of them. Otherwise the key is a conflict, unless a merge has resolved it.

| option | wrong keys in five failing seeds of the fuzzer |
|---|---|
| Before | 8 or 9, as the order of concurrent commits varies |
| The history first | 4, all with another author's edits of the key |
| The same, and the check (chosen) | 0 |

- **Cost.** With 80 further seeds, 10 wrong keys became none, and 254 conflicts became 266, among 7,488 keys. A key with concurrent changes takes one `log --key` of the range, or two if the check finds a difference.
  A key whose values repeat, or that others have changed in between, takes up to one ancestry query for each change, which all keys share. Neither was timed.
- **Regressions.** This cost and those conflicts were too high, so it now applies [only to repeated edits](ZG1-ZG5-regressions-of-ZL7-and-ZL8.md).
- **Not checked.** An element that another author has edited too, and a key that a merge has resolved, have no single right result to compare with.
- **Test.** `TestRevertCountsAnEqualEditOfTwoBranchesOnce`.

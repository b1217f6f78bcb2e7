# WO1: after one `set-url`, `repair` in a lazy clone exits 0 without its saved refs

**Found by** the fourth tester of the operator's tools.

**How it showed.** One server was restored, and the other replaced at a new URL. A lazy lab had saved a branch and a tag on another lab's lost commit. Its `repair`
warned once and exited 0, and nothing restored those refs after the parent was back.

**Cause.** A head counts as saved if the clone has seen it on both servers, and a new URL starts without known refs.

**Fix.** If one URL of a pair stays, the new one inherits the last seen heads as `ServerState.ReplacedHeads`. They are evidence only together with the state of the
URL that stays, so a commit that was seen only at an old URL still never counts as lost. Pushes do not use them.

**Test.** `TestLazyCloneRestoresItsSavedRefsAfterAChangeOfOneURL` fails without the fix, and the script passes with it.
`TestCopiesThatReplaceBothURLsInTurnHaveLostNothing` covers two changes in turn.

**Cost.** One name and hash for each known ref, until that ref is seen at the new URL. A `set-url` of an earlier release keeps no such evidence.

# WO2: `repair` omits saved commits if the last push reached only the replaced server

**Found by** the fourth tester of the operator's tools.

**How it showed.** A lab saved a commit, and its next push reached only the second server. The first was restored, and the second replaced at a new URL. `repair`,
`verify` and `remote status` in that lab exited 0, and a new clone read the value from before the saved commit.

**Cause.** The tracking ref had been seen only at the old URL, so it was rightly not pushed back. Its saved ancestor no longer counted as saved, as in
[WO1](bug-WO1-changed-url-forgets-saved-refs.md).

**Fix.** That of WO1. `verify` then exits 8, and `repair` or `fetch` pushes the saved commit back. The warning about a kept commit also no longer advises a merge if
the local branch contains it.

**Test.** `TestRepairRestoresTheSavedHeadBeforeAPartialPushToAReplacedURL` fails without the fix, and the script passes with it.

**Cost.** None beyond WO1.

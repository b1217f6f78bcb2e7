# YL4: a refused local tag hides the saved tag of that name

**Found by** the sixth tester of the clients.

**How it showed.** Two clones created one tag at different commits, and the second push exited 3. In that clone, `fetch origin TAG` exited 0 with a warning, and `get --at TAG` gave the
refused commit's value. Every later `push --tags` exited 3.

**Cause.** A fetch failed only for a tag that it had fetched itself. No command moves or deletes a local tag.

**Fix.** A fetch that names such a tag, or has `--tags`, exits 3 with the saved commit's hash. The refusal of the push says to push the other tags by name.

**Test.** `TestFetchOfATagFailsIfTheLocalOneHasAnotherCommit` fails without the fix. The script passes.

**What remains.** A plain `fetch` or `pull` only warns, and the local tag stays: `TestKnownIssueRefusedTagHidesTheSavedOne`. Failing those would end their use in that clone for good, after
an everyday race. Moving the tag would change what it has already returned, and it may be saved on another remote.

**Closed later.** The clone now stores that a tag is unpublished, from its creation until a push of it exits 0 or 5. A saved tag replaces such a
tag, which moves to `kept/`: `TestSavedTagReplacesARefusedOne`. Tags of earlier releases have no such flag, and stay.

# XP2: after two changes of the URLs, a lost saved tag is not restored

**Found by** a tester of the fixes of the protocol. It is the rest of [WR2](bug-WR2-push-after-a-changed-url.md).

**How it showed.** A lab ran `set-url A` and then `set-url A C`, and A was restored to before a saved tag. `verify` and `fetch` exited 0, and another clone reused the name.

**Cause.** A new URL inherited the evidence of saved heads only from a URL that the same command removed.

**Fix.** The state of the URL that stays names the state file of the removed one, from which a later second URL inherits.

**Test.** `TestSavedTagIsRestoredAfterAURLIsRemovedAndAnotherIsAdded` fails without the fix. The script passes.

**Cost.** One more local write in such a `set-url`.

# RS1: `status` omits `lost_servers` after `remote status` has reported a lost head

**Found by** a tester, as a lead, and reproduced by the fixer of hangs.

**How it showed.** Both servers were restored, and another clone repaired them. `remote status` called both `lost`, and `status --json` then had
`saved: false`, but no `lost_servers`. Eight other kinds of loss were listed correctly.

**Cause.** Only a server's own error set its loss flag, and these servers were in service.

**Fix.** `remote status` and `verify` set every server's flag if a saved head is missing. The next command that finds the server in service clears it.

**Test.** `TestStatusListsTheServersThatHaveLostASavedHead` fails without the fix.

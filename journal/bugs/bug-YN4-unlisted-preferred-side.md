# YN4: a written `prefer` of an unlisted lab commits the rejected value

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The lab had the current branch's value, so the file omitted it. It then adopted the other value, which won.

**Cause.** An unlisted preferred side was exempt from the check of YL1.

**Fix.** The exemption is undone.

**Test.** `TestPreferenceOfAnUnlistedSideIsOutdated` fails without the fix.

**Cost.** With a `conflict_id`, `prefer` can name only listed sides.

# XC4: one unanswered SFTP request blocks a sync

**Found by** the tester of the core.

**How it showed.** A relay dropped one request and passed the later ones. On a pair, `sync` had not ended after 60 s.

**Cause.** Timeouts are per connection, and the replies to the client's own pings counted as progress.

**Fix.** OpenSSH replies in order, so a reply to a single request that follows an unanswered one closes the connection. Other servers may reorder, and are not checked.

**Test.** `TestReplyToALaterRequestRevealsALostOne` fails without the fix, and the script passes with it.

**Cost.** None.

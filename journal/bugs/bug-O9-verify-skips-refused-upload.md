# O9: `verify` ignores a corrupt refused upload

**Found** by the tester of the operator's tools.

**Showed as** exit 0 from `verify`. The next `sync` published the upload, and a new clone exited 8.

**Cause.** `reportUnheldAncestors` reported only what a ref reaches.

**Fix.** `reportUnreachedObjects` also reports each committed object of the current epoch that has no intact copy on that server. No push
links to a slice of an earlier epoch, and nothing may be able to restore it, so there it is a warning, and `repair` ends the problem. The
`sync` now [reads its refused upload back](bug-KB13-new-value-unreadable.md), and sends it again.

**Tests.** `TestVerifyReportsACorruptObjectOfARefusedPushUntilARepair` failed before, and `repro_verify_skips_refused_upload.py` passes.
`TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` required exit 0 from `verify` on corrupt committed parts, which is this bug.
It now requires exit 8 there, and still exit 0 after the push.

**Tried.** Reporting every corrupt slice of the epoch kept `verify` at exit 8 after a push had sent all of its objects again.

**Cost.** One lookup for each corrupt object.

# TS5: a retired server still returns to service (open)

**Found by** the second tester of repair.

**How it showed.** As TO4, if the lab that missed `set-url` runs release 0.3, or if `buckets/` was deleted on the other server. That lab's
`sync` exited 0, and one disk failure then lost its commit.

**Cause.** The only evidence of the replacement is the cursor `admission` under `buckets/`. Earlier releases never read it, and nothing writes it again.

**Not fixed.** Two fixes were considered, and neither was written. A file outside `buckets/` would survive that deletion, but not the loss of its
server, and release 0.3 would ignore it too. A new identity for the replacement should stop both, but changes the format and every clone's
stored state. Wiping the old disk, as docs/repair.md says, avoids the bug.

**Test.** `TestKnownIssueRetiredServerReturnsWithoutTheAdmission` deletes `buckets/`. No Go test runs release 0.3 for this.

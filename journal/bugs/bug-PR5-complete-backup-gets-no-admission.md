# PR5: a replacement from a backup that lacks nothing gets no admission (one case open)

**Found** by reading, for [WR3](bug-WR3-late-admission-returns-the-replaced-server.md).

**How it showed.** A backup with every entry was restored at a new address, and `repair` exited 0. A lab that had missed `set-url` then healed the old server, and
saved its pushes there.

**Cause.** The replacement had lost nothing, so the repair only appended a fence, which admits no directory.

**Fix.** `repair` also admits a server in service that has `packs/restored`.

**Test.** Both cases of `TestRepairOfABackupThatLacksNothingRetiresTheOriginal` fail without the fix.

**Cost.** One more fence. As after any other restore, 0.2 and 0.3 then no longer heal the pair.

**What remains.** If the other server is restored or stale too, the repair may be a rehearsal, whose admissions caused [YR1](bug-YR1-rehearsal-retires-the-intact-server.md). It then
admits no complete backup: `TestKnownIssueRestoreOfBothServersDoesNotRetireTheMovedOne`.

**Limit.** A complete copy without that marker looks like another address of the original, and gets no admission.

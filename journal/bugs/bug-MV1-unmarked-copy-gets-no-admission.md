# MV1: `repair --admit` does not admit an unmarked copy of an intact server (open)

**Found** by moving a server with `cp -a`, with separate processes. Release 0.4 has it too.

**How it shows.** `repair --admit` with the new URL exits 0. A lab that has missed `set-url` finds the old directory short of the new epoch, and marks
that member as stale, so every lab's pushes exit 5. Its error advises `repair`, which retires the new directory. No commit is lost.

**Cause.** This is the limit of [PR5](bug-PR5-complete-backup-gets-no-admission.md): without a loss or `packs/restored`, a copy looks like another address of the original.

**Why it is open.** `--admit` does not say which server has moved. Admitting both would also admit the spares of a rehearsal, which caused
[YR1](bug-YR1-rehearsal-retires-the-intact-server.md). The manual says to move a server as a restore, with the marker.

**Test.** `TestKnownIssueAdmissionOfAnUnmarkedCopyDoesNotRetireTheOriginal`.

# YP1: exchanged servers are refused if one has a new URL (open)

**Found by** the tester of the later fixes of restores.

**How it showed.** As in [YO1](bug-YO1-backup-on-the-other-machine.md), a backup went to the other machine, and one machine had a new address. Each `sync` exited 2.
So did a lab of release 0.3, and one that reached only one server at its first contact.

**Cause.** A clone exchanges its two states only if both URLs show the other's server, and a new URL expects neither.

**Why it is open.** It was found too late for a tested fix, and none was tried. The clone keeps its commits. `set-url` with only the new URL, `sync`, and `set-url` with both end the refusal.

**Test.** `TestKnownIssueExchangedServersWithOneNewURLAreRefused` is the expected failure, and checks those commands.

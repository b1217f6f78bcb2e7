# US13: the advice of a refused `push main:approved` does not help

**Found by** the independent check of 9dcd9345.

**How it showed.** `sync` and `pull` merged the current branch, and the push was refused again.

**Cause.** The message assumed equal branch names.

**Fix.** It names the remote and the refused branch, quoted for a shell.

**Cost.** None.

**Tests.** `TestRefusalAdvisesAPullOfTheRefusedBranch`.

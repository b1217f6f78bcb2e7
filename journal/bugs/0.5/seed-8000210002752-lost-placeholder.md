# The lost placeholder of a removed branch kept both servers out of service

**Found by** the simulation, seed 8000210002752 at bd42babe.

**How it showed.** A repair had removed an unsaved branch, whose record then names a placeholder commit. A restore lost that commit's slice on the only server that had it.
Steps and repairs asked for "a clone that has it", or `--accept-loss`, although no user's data was missing. When a clone restored the branch, two superseded moves still lacked that commit (I5).

**Cause.** The salvage treated the placeholder like any other commit. No clone fetches it.

**Fix.** That commit is a constant, so each salvage has it in its cache, and writes it into the substitute if a head needs it. No other request changes.

**Test.** `TestRepairWritesTheLostPlaceholderOfARemovedBranchAgain`.

# KB36: independent edits conflict as a renumbering (open)

Two histories give the same three tables, and only one of them should merge. [KB6's page](bug-KB6-renumbered-row.md) has the example, the
cause and what was tried. `TestEditsThatResembleRenumberingMerge` is the expected failure.

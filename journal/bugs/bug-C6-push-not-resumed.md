# C6: a killed push of several branches does not resume

**Found** by the tester of the core.

**Showed as** all 60 MB of 20 branches being sent again. A small push of another branch also discarded the progress of a large one.

**Cause.** Only parts were committed early, and a branch below 4 MiB has none. Every push cleared `ServerState.Parts`.

**Fix.** `commitBetweenSteps` commits finished branches, which are stored like refused uploads. Each part now names its ref and head. A
push reads and clears only its own parts, and keeps the others for 30 days.

**Tests.** Both cases of `TestKilledPushResumes` sent 1.81 times the size before, and now at most 1.2. `repro_push_not_resumed.py` passes,
with 12 MB sent again.

**Cost.** About one entry for four branches, once they have 128 KiB. The resumed bytes are [read back](bug-KB13-new-value-unreadable.md).

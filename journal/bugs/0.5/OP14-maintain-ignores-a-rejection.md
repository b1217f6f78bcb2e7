# OP14: `maintain` exited 0 although a server had rejected its credential

- **Found by** the independent check of 9dcd9345.
- **How it showed.** It printed "Maintenance is complete", and that server's bit rot stayed.
- **Cause.** `RunStep` ignored `ErrRejected` for every kind of step.
- **Fix.** Only background steps ignore it. `maintain` also exits 8 for a slice that the scrub has found without an intact copy, of which it only warned.
- **Test.** `TestMaintainFailsIfAServerRejectsItAndAStepDoesNot`, `TestCloneReportsTheLossThatItsScrubHasFound`.

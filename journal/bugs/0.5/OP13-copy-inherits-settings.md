# OP13, US14: a copy took the first value of each setting, and swapped arguments marked the live pair

- **Found by** the independent check of 9dcd9345.
- **How it showed.** With `scrub-bytes-per-day 0` on the source, the copy was never scrubbed. A move restored old settings. `remote copy OFFSITE origin` disabled `remote gc`.
- **Cause.** `MarkAsCopy` merged the two sets of settings once, and the copy accepted any related destination.
- **Fix.** The source's settings are stored apart, and take effect at a replacement. Without `--replace`, a remote in use takes no copy from its own copy or predecessor. A repeated `--replace` changes nothing.
- **Test.** `TestSuccessorGetsTheLastSettingsOfTheSourceAndACopyKeepsItsOwn`, `TestCopyRefusesToMarkItsOwnSourceAsACopy`, `TestRepeatedReplacementRecordsNoFurtherLoss`.

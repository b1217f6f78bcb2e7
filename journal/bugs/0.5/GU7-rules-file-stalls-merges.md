# GU7: a wrong rules file stalled merges

- **Found by** the independent check of 9dcd9345.
- **How it showed.** With 100,000 settings or one dotted name of 1 MiB in `.bkv-merge.toml`, `pull` and `diff` did not end within 60 s.
- **Cause.** The TOML decoder is quadratic in the keys of one table.
- **Fix.** Its linear parser first counts the keys. Over 100 in one rule, or outside the rules, make the file invalid.
- **Test.** `TestRulesFileWithTooManyKeysIsRefusedBeforeDecoding`, `FuzzCheckKeyCounts`.

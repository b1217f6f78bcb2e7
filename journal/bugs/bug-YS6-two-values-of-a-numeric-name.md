# YS6: `union` keeps two values of `10 kHz` or `-20C`

**Found by** the tester of the latest fixes.

**How it showed.** Below `[gains]`, the sides added `10 kHz = 0.7` and `10 kHz = 0.9`, and both stayed. So did two values of `1002347: [0.7, 1]`.

**Cause.** A name that starts with a digit could have no space or sign, and its value after `:` had to be one word.

**Fix.** A name may be a signed number and its unit, and a value a list or string.

**Test.** `TestUnionRefusesTwoValuesOfASettingWithAnyName` fails without the fix. The tester's script passes.

**Cost.** Two entries such as `2026-01-03: "two words"` conflict, as in XN3. Without a space before `=`, `10 kHz=0.7` still reads as the entry `10 T=21` of a log, which is WM3.

# VL1: `union` writes a new setting or section twice

**Found by** the third tester of the clients.

**How it showed.** Both sides added `offset` to one section with different values, or both added `[channel3]`. The result had both.

**Cause.** Only two identical lines in a section of the base were refused.

**Fix.** A `[name]`, a `name:` above indented settings, and the name of a setting below either must stay unique, unless a version already repeats
one of those.

**Test.** `TestUnionRefusesTwoValuesOfANewSetting` fails without the fix. Different names are its control. The script passes.

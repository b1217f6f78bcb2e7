# XL11: `-C LINK` resolves `..` beside the link

**Found by** the tester of the clients.

**How it showed.** `-C LINK clone ../store` cloned another directory than `-C LINK remote init ../store` had created.

**Cause.** `clone` and `init` joined the paths lexically.

**Fix.** They resolve an existing directory of `-C` first.

**Test.** `linked_directory.txtar` fails without the fix, and the script passes with it.

**Cost.** None.

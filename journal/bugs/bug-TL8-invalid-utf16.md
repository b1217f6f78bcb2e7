# TL8: invalid UTF-16 is silently changed

**Found by** a later tester of the local store and lazy clones.

**How it showed.** Two keys with unpaired surrogates became one.

**Cause.** The decoder substituted U+FFFD.

**Fix.** Invalid UTF-16 becomes invalid UTF-8, so its line is refused by number. The library has no strict decoder.

**Test.** `TestInvalidUTF16IsRefusedByLine` fails on 0.3. The script passes.

**Cost.** None.

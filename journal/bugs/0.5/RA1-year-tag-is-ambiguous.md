# RA1: a tag such as `2027` became ambiguous

- **Found by** the review of the fix of GU4. Release 0.5 is not affected.
- **How it showed.** With 30,000 commits, 8 of the 30 tags `2010` to `2039` exited 2 as a revision. Any lab's next commit could break another.
- **Cause.** The check for a hidden hash prefix started at 4 digits, which match one of 100,000 commits by chance in a third of the cases.
- **Fix.** It starts at 7 digits, git's shortest abbreviation, where that chance is 0.04%. Commands print 12 digits. A shorter name selects the ref, as in 0.5, so a tag can still hide a prefix of 4 to 6 digits.
- **Test.** `TestShortNameSelectsItsRef`.

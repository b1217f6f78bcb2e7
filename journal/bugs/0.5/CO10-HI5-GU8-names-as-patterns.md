# CO10, HI5, GU8: a branch name acted as a pattern

- **Found by** the independent check of 9dcd9345.
- **How it showed.** On the branch `cal-{1,2}`, `push` published `cal-2` and `sync` merged `cal-1`. A name with 40 groups `{,}` made `remote status` hang.
- **Cause.** Names and globs share the type `backend.Patterns`, and braces are valid in both. Package doublestar tries every combination of alternatives.
- **Fix.** In `backend.Patterns` a valid name is always literal, and only `backend.NewPattern` makes a glob of braces, so the roughly 15 callers that pass stored names are right by default. A separate type would have had the same effect with an edit in each of them. Where the API takes a user's pattern, the push, the watcher and the export job pass `refname.Escape(name)`. A glob is compiled to a regular expression, which matches in linear time. Refusing braces in names was no option, since pushed names stay.
- **Test.** `TestCurrentBranchIsNoPattern`, `TestOnlyAUsersPatternHasAlternatives`, `TestManyAlternativesAreNotExponential`, `TestSetsEscapesAndBracesAgreeWithDoublestar`.

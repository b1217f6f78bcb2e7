# CT13: a date that is resolved on one server has no result

**Found by** the reader of the promises, as a contradiction between two pages.

**How it showed.** `ErrPartial` promises valid results. `Resolve("main@{DATE}")` returns it with the zero hash.

**Cause.** Without `OnPartialRevision`, the resolution fails before the method does its work. The command line sets that option.

**Fix.** Each reading method finishes, and returns the error with its result. A sequence yields it with every item, because a caller that stops
early would miss a last one. A method that changes the repository still fails before its change.

**Test.** `TestDateThatIsResolvedOnOneServerHasAValidResult` was the expected failure, and now covers each of those methods.

**Cost.** None.

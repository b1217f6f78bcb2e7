# CT13: a date that is resolved on one server has no result (open)

**Found by** the reader of the promises, as a contradiction between two pages.

**How it showed.** `ErrPartial` promises valid results. `Resolve("main@{DATE}")` returns it with the zero hash.

**Cause.** Without `OnPartialRevision`, the resolution fails before the method does its work. The command line sets that option.

**Fix.** None was attempted. Each reading method would have to finish, and then return the error.

**Test.** `TestDateThatIsResolvedOnOneServerHasAValidResult` is the expected failure.

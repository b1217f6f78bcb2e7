# KB7: a table truncated between two rows merges as a deletion

Known from the tests of truncated tables. Open, because no fix is possible.

The base has the rows 1, 2 and 3, and one side has 1 and 2 with a final line break. In one history a user deleted row 3, which must
merge with an edit of row 1. In the other a copy of the file ended there, which must conflict. Both commits have the same bytes.

A conflict for every deleted last row would refuse real deletions, and still miss the usual case: no rule runs if only one side changed
the key. A file that ends inside a row does conflict.

`TestTableTruncatedBetweenRowsConflicts` is the expected failure.

**Review after 0.4.** Accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).

package rules

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Each test has two histories that give the same three tables, and need different answers. Unless the rule
// declares which history applies, the merge gives the answer of the first, and that of the second is an expected failure.

// expectCleanMerge returns the failure of a history that must conflict. A merge to other bytes than expected fails t.
func expectCleanMerge(t *testing.T, rule *Rule, base, left, right, expected string) error {
	t.Helper()
	merged, err := rule.Merge([]byte(base), []byte(left), []byte(right))
	if err != nil {
		return nil
	}
	if string(merged) != expected {
		t.Errorf("merged to %q, expected %q", merged, expected)
	}
	return fmt.Errorf("merged to %q without a conflict", merged)
}

// First history: one side deletes channel 2. Second: it deletes channel 1, and renumbers channel 2 as 1.
func TestRenumberedEqualRowKeepsItsEdit(t *testing.T) {
	const base, left, right = "id,gain\n1,1.00\n2,1.00\n", "id,gain\n1,1.00\n", "id,gain\n1,1.25\n2,1.00\n"
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key='id'", "stable_rows=true"), []mergeCase{
		{"first history", base, left, right, "id,gain\n1,1.25\n"},
	})
	runMergeCases(t, newTableRule("id"), []mergeCase{{"second history", base, left, right, "conflict: set stable_rows = true"}})
}

// First history: one side appends a channel with the default gain. Second: it inserts that channel first, and renumbers the other.
func TestRowInsertedAmongEqualRowsKeepsTheirEdits(t *testing.T) {
	failure := expectCleanMerge(t, newTableRule("id"), "id,gain\n1,1.00\n", "id,gain\n1,1.00\n2,1.00\n",
		"id,gain\n1,1.25\n", "id,gain\n1,1.25\n2,1.00\n")
	knownissue.ExpectFailure(t, "KB6", "without a conflict", failure)
}

// First history: one side corrects a serial number. Second: it deletes the row, and inserts another sensor's.
func TestRowReplacedInItsPositionKeepsItsEdit(t *testing.T) {
	failure := expectCleanMerge(t, newTableRule(), "serial,status\n101,ok\n102,ok\n", "serial,status\n900,ok\n102,ok\n",
		"serial,status\n101,faulty\n102,ok\n", "serial,status\n900,faulty\n102,ok\n")
	knownissue.ExpectFailure(t, "KB6", "without a conflict", failure)
}

// First history: one side exchanges the numbers of two rows. Second: it edits one cell of each.
func TestEditsThatResembleRenumberingMerge(t *testing.T) {
	const base, left, right = "id,gain,status\n1,1,ok\n2,2,ok\n", "id,gain,status\n1,2,ok\n2,1,ok\n", "id,gain,status\n1,1,faulty\n2,2,ok\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{{"first history", base, left, right, "conflict: set stable_rows = true"}})
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key='id'", "stable_rows=true"), []mergeCase{
		{"second history", base, left, right, "id,gain,status\n1,2,faulty\n2,1,ok\n"},
	})
}

// First history: one side deletes the last row. Second: a copy of the file ends after the second row.
func TestTableTruncatedBetweenRowsConflicts(t *testing.T) {
	failure := expectCleanMerge(t, newTableRule("id"), "id,gain\n1,1.01\n2,1.02\n3,1.03\n", "id,gain\n1,1.01\n2,1.02\n",
		"id,gain\n1,1.25\n2,1.02\n3,1.03\n", "id,gain\n1,1.25\n2,1.02\n")
	knownissue.ExpectFailure(t, "KB7", "without a conflict", failure)
}

// First history: each side is a merge that has ordered the records differently. Second: each side has moved one line on purpose.
func TestKnownIssueLogKeepsOneOfTwoMoves(t *testing.T) {
	failure := expectCleanMerge(t, newLogRule(""), "a\nb\nc\nd\ne\nf\n", "b\na\nc\nd\ne\nf\n", "a\nb\nc\nd\nf\ne\n", "a\nb\nc\nd\nf\ne\n")
	knownissue.ExpectFailure(t, "N18", "without a conflict", failure)
}

// First history: each side sets one setting. Second: each side appends an entry for one date.
func TestKnownIssueUndeclaredLogEntriesOfOneDateConflict(t *testing.T) {
	const base = "2026-01-02: ok\n"
	_, err := (&Rule{Strategy: Union}).Merge([]byte(base), []byte(base+"2026-01-03: cleaned\n"), []byte(base+"2026-01-03: filled\n"))
	knownissue.ExpectFailure(t, "N57", errUndeclared.Error(), err)
}

// The deletions below have other results if the first line starts a record of several lines, or is a heading.
func TestDeletionsOfDifferentLinesDependOnTheDeclaration(t *testing.T) {
	base, left, right := []byte("a=1\nb=2\nc=3\nd=4\n"), []byte("b=2\nc=3\nd=4\n"), []byte("a=1\nb=2\nc=3\n")
	if merged, err := newLogRule("^a").Merge(base, left, right); err == nil {
		t.Errorf("two edits of one record have merged to %q, expected a conflict", merged)
	}
	if merged, err := (&Rule{Strategy: Settings, RecordStart: "^a", Separator: "="}).Merge(base, left, right); err != nil || string(merged) != string(left) {
		t.Errorf("the deletion of a heading has merged to %q, %v, expected %q", merged, err, left)
	}
}

// Every declaration without record_start gives these two deletions one result.
func TestKnownIssueUndeclaredDeletionsOfDifferentLinesConflict(t *testing.T) {
	const base, left, right, expected = "a=1\nb=2\nc=3\nd=4\n", "b=2\nc=3\nd=4\n", "a=1\nb=2\nc=3\n", "b=2\nc=3\n"
	for _, rule := range []*Rule{newLogRule(""), mustParseRule(t, "merge='set'"), mustParseRule(t, "merge='settings'", "separator='='")} {
		runMergeCases(t, rule, []mergeCase{{"declared", base, left, right, expected}})
	}
	_, err := (&Rule{Strategy: Union}).Merge([]byte(base), []byte(left), []byte(right))
	knownissue.ExpectFailure(t, "N57", errUndeclared.Error(), err)
}

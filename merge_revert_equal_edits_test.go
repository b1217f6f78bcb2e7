package bkv

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// The lab only edits cells, on two branches. The analyst edits another cell of one of those rows, and deletes row d on both branches.
func TestKnownIssueRevertConflictsAfterEqualDeletionsOfAPositionalRow(t *testing.T) {
	t.Parallel()
	const initialRows, expected = "a,1,0 b,2,0 c,3,0 d,4,0", "a,1,5b,2,0c,3,0"
	commits := [][3]string{
		{"main", "lab", "a,91,0 b,2,0 c,3,0 d,4,0"},
		{"side", "lab", "a,1,0 b,92,0 c,3,0 d,4,0"},
		{"main", "analyst", "a,91,5 b,2,0 c,3,0 d,4,0"},
		{"main", "analyst", "a,91,5 b,2,0 c,3,0"},
	}
	if rows, err := revertPositionalRows(t, initialRows, commits...); rows != expected || err != nil {
		t.Fatalf("after one deletion the revert gives the rows %s, %v; expected %s", rows, err, expected)
	}
	rows, err := revertPositionalRows(t, initialRows, append(commits, [3]string{"side", "analyst", "a,1,0 b,92,0 c,3,0"})...)
	if !errors.Is(err, ErrConflict) && (err != nil || rows != expected) {
		t.Fatalf("after equal deletions the revert gives the rows %s, %v; expected %s", rows, err, expected)
	}
	knownissue.ExpectFailure(t, "ZH2", "conflict", err)
}

package rules

import (
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// First history: the lines are records of a log, which merges have ordered differently on each branch. Second: they are
// the steps of a procedure, and each side moves "rinse".
func TestDifferentMovesOfOneLineConflict(t *testing.T) {
	const left = "heat\nrinse\nweigh\ndry\nlabel\nstore\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, "rinse\nheat\nweigh\ndry\nlabel\nstore\n", left,
		"heat\nweigh\ndry\nlabel\nrinse\nstore\n", left)
	knownissue.ExpectFailure(t, "MR4", "without a conflict", failure)
}

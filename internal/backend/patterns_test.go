package backend_test

import (
	"testing"

	"github.com/cuvela/bkv/internal/backend"
)

func TestOnlyAUsersPatternHasAlternatives(t *testing.T) {
	const name = "cal-{1,2}"
	isNamed := backend.Patterns{backend.BranchPrefix + name}.NewMatcher()
	isMatched := backend.Patterns{backend.NewPattern(backend.BranchPrefix, name)}.NewMatcher()
	if !isNamed("heads/"+name) || isNamed("heads/cal-1") || !isMatched("heads/"+name) || !isMatched("heads/cal-1") {
		t.Errorf("%q must select cal-1 only as a pattern, and always itself", name)
	}
}

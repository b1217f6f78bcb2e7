// Package refs model-checks the parts of a remote that surround the length records: change feeds, the
// detection of restores, tags, membership, offers and the upgrade. Every model treats the window rule as a
// compare-and-swap whose entries are provisional until their fsync. A killed client is one that pauses forever.
//
// journal/format-3-ref-model.md has the results. The flag -large adds the scopes that take minutes, and -v prints
// each counterexample.
package refs

import (
	"flag"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

var runsLargeScopes = flag.Bool("large", false, "also search the scopes that take minutes and gigabytes")

// mutation names a rule that a search removes or weakens. The empty mutation is the specified protocol.
type mutation string

// faultCounts is the number of faults of each kind that may still happen.
type faultCounts struct {
	timeouts, failedSyncs, powerLosses, corruptions, restores, outages, kills uint8
}

// scenario is one exhaustive search. A scenario has either a name or a mutation.
type scenario[State comparable] struct {
	name     string
	mutation mutation
	scope    interface {
		// buildSpec ignores the scope's mutation if isControl is set.
		buildSpec(isControl bool) model.Spec[State]
	}
	expectedViolation string // empty if the scope must be safe
	isLarge           bool
}

// runScenarios searches each scenario. With -large, it also shows that each mutation's scope is safe without the mutation.
func runScenarios[State comparable](t *testing.T, scenarios []scenario[State]) {
	t.Parallel()
	search := func(name string, spec model.Spec[State], expectedViolation string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := model.Search(spec)
			t.Logf("%s: %v", name, result)
			if result.Violation != expectedViolation {
				t.Errorf("violation = %q, expected %q", result.Violation, expectedViolation)
			}
		})
	}
	for _, s := range scenarios {
		if !s.isLarge || *runsLargeScopes {
			search(s.name+string(s.mutation), s.scope.buildSpec(false), s.expectedViolation)
		}
		if s.mutation != "" && *runsLargeScopes {
			search("control: "+string(s.mutation), s.scope.buildSpec(true), "")
		}
	}
}

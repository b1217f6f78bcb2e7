// Package packs model-checks the pack side of a remote: uploads, rollback and healing (files_test.go,
// clients_test.go and healing_test.go), closures on each server (closure_test.go), and the deletion of unsaved uploads
// (gc_test.go).
// journal/format-3-pack-model.md has the results, and lists what the models omit.
package packs

import (
	"flag"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

var runsLargeScopes = flag.Bool("large", false, "also search the large scopes, which take minutes and gigabytes")

// mutation removes or changes one rule of the protocol.
type mutation string

// searchCase is one scope, with the protocol or with a mutation of it.
type searchCase struct {
	name             string
	search           func() model.Result
	expectsViolation bool
	isLarge          bool
}

func runSearchCases(t *testing.T, cases []searchCase) {
	t.Parallel()
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			if testCase.isLarge && !*runsLargeScopes {
				t.Skip("a large scope needs -large")
			}
			t.Parallel()
			result := testCase.search()
			t.Log(result)
			if testCase.expectsViolation && result.Violation == "" {
				t.Error("expected a violation")
			} else if !testCase.expectsViolation && !result.IsComplete {
				t.Error("expected a complete search without a violation")
			}
		})
	}
}

// set is a bit set of small integers.
type set uint8

func newSet(element uint8) set            { return 1 << element }
func (s set) contains(element uint8) bool { return s&newSet(element) != 0 }

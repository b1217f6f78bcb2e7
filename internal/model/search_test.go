package model

import (
	"slices"
	"testing"
)

// newCounterSpec returns a counter modulo 100 that adds 1 or 10, and must never equal forbiddenValue.
func newCounterSpec(forbiddenValue int) Spec[int] {
	return Spec[int]{
		Next: func(value *int, successors *Successors[int]) {
			for _, increment := range []int{1, 10} {
				successors.Add((*value+increment)%100, "add %d", increment)
			}
		},
		Check: func(value *int) string {
			if *value == forbiddenValue {
				return "forbidden value"
			}
			return ""
		},
	}
}

func TestSearchVisitsEveryState(t *testing.T) {
	t.Parallel()
	if result := Search(newCounterSpec(-1)); !result.IsComplete || result.StateCount != 100 || result.Depth != 18 {
		t.Fatalf("result = %v, expected a complete search of 100 states to depth 18", result)
	}
}

func TestSearchReturnsShortestTrace(t *testing.T) {
	t.Parallel()
	for value, expected := range map[int][]string{0: nil, 21: {"add 1", "add 10", "add 10"}} {
		if result := Search(newCounterSpec(value)); result.IsComplete || result.Violation == "" || !slices.Equal(result.Trace, expected) {
			t.Errorf("forbidden value %d: result = %v, expected the trace %q", value, result, expected)
		}
	}
}

func TestSearchIsIncompleteAtMaxStates(t *testing.T) {
	t.Parallel()
	spec := newCounterSpec(-1)
	spec.MaxStates = 10
	if result := Search(spec); result.IsComplete || result.StateCount != 10 {
		t.Fatalf("result = %v, expected an incomplete search of 10 states", result)
	}
}

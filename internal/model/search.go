// Package model is an explicit-state model checker for the tests of the remote protocol. Only tests import it.
//
// The search is breadth-first, so a counterexample is a shortest one. The search keeps a 64-bit fingerprint of each
// visited state: among 100 million states, the probability that a collision hides any state is 0.03%.
package model

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// Spec is a transition system with a safety property. State must be a plain value without pointers. A struct of bytes,
// booleans and arrays of them has no padding, and hashes fastest.
type Spec[State comparable] struct {
	Initial State
	// Next adds every successor of state, and must not modify state.
	Next func(state *State, successors *Successors[State])
	// Check returns a description of the property that state violates, or the empty string.
	Check func(state *State) string
	// MaxStates ends the search as incomplete after this many states. Zero means no limit.
	MaxStates int
}

// Successors collects the transitions of one state.
type Successors[State comparable] struct {
	states    []State
	labels    []string
	hasLabels bool
}

// Add records a transition to next. The label is formatted only for a counterexample.
func (s *Successors[State]) Add(next State, format string, args ...any) {
	s.states = append(s.states, next)
	if s.hasLabels {
		s.labels = append(s.labels, fmt.Sprintf(format, args...))
	}
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	Depth      int      // transitions from the initial state to the last visited state
	IsComplete bool     // every reachable state was visited, and none violates the property
	Violation  string   // the description from Spec.Check, or the empty string
	Trace      []string // labels of the transitions that lead to the violation
}

func (r Result) String() string {
	summary := fmt.Sprintf("%d states, depth %d", r.StateCount, r.Depth)
	switch {
	case r.Violation != "":
		return strings.Join(append([]string{summary + ", violation: " + r.Violation}, r.Trace...), "\n  ")
	case r.IsComplete:
		return summary + ", no violation"
	default:
		return summary + ", incomplete: reached MaxStates"
	}
}

// Search visits the reachable states of spec until one violates the property.
func Search[State comparable](spec Spec[State]) Result {
	seed := maphash.MakeSeed()
	root := maphash.Comparable(seed, spec.Initial)
	parents := map[uint64]uint64{root: root}
	result := Result{StateCount: 1, Violation: spec.Check(&spec.Initial)}
	if result.Violation != "" {
		return result
	}
	var successors Successors[State]
	var nextLevel []State
	for level, depth := []State{spec.Initial}, 1; len(level) > 0; level, nextLevel, depth = nextLevel, level[:0], depth+1 {
		for index := range level {
			parent := maphash.Comparable(seed, level[index])
			successors.states = successors.states[:0]
			spec.Next(&level[index], &successors)
			for successorIndex := range successors.states {
				state := &successors.states[successorIndex]
				fingerprint := maphash.Comparable(seed, *state)
				if _, isVisited := parents[fingerprint]; isVisited {
					continue
				}
				parents[fingerprint] = parent
				result.StateCount, result.Depth = len(parents), depth
				if result.Violation = spec.Check(state); result.Violation != "" {
					result.Trace = replayTrace(spec, seed, parents, fingerprint)
					return result
				}
				if result.StateCount == spec.MaxStates {
					return result
				}
				nextLevel = append(nextLevel, *state)
			}
		}
	}
	result.IsComplete = true
	return result
}

// replayTrace returns the labels of the transitions from the initial state to the state with the fingerprint last.
func replayTrace[State comparable](spec Spec[State], seed maphash.Seed, parents map[uint64]uint64, last uint64) []string {
	var path []uint64
	for ; parents[last] != last; last = parents[last] {
		path = append(path, last)
	}
	var trace []string
	state := spec.Initial
	for _, fingerprint := range slices.Backward(path) {
		successors := Successors[State]{hasLabels: true}
		spec.Next(&state, &successors)
		index := slices.IndexFunc(successors.states, func(next State) bool { return maphash.Comparable(seed, next) == fingerprint })
		state, trace = successors.states[index], append(trace, successors.labels[index])
	}
	return trace
}

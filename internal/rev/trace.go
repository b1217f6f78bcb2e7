package rev

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/cuvela/bkv/internal/rules"
)

// A commit changes an element if its value differs from that of one of the latest changes among its ancestors. Those are the
// changes from which no other descends. So a merge that only passes a value on changes nothing, a merge that decides between
// concurrent values does, and the latest changes of a commit always have its value.

// elementChange is one change of one or more elements.
type elementChange struct {
	// stateNumber is that of the traceState of its commit.
	stateNumber int
	// sourceIndex is the index of the version that wrote the value. For a merge that keeps a parent's value, it is an ancestor.
	sourceIndex int
}

// changeSet has the latest changes of an element. Elements and states share sets.
type changeSet []elementChange

// traceState describes a version, and each descendant that has no news about the key.
type traceState struct {
	versionIndex, number int
	// ancestors has a bit for the number of this state and of each that precedes it.
	ancestors big.Int
	// changes has a set for each element.
	changes []*changeSet
}

// tracer finds the changes of the elements of a key.
type tracer struct {
	*keyHistory
	// isReadable is false for a version that counts as unchanged.
	isReadable func(version) bool
	// matchElements relates the elements of current to those of older, which is the zero version for a commit without parents.
	matchElements func(older, current version) ([]rules.ElementMatch, error)
	// countAppended returns the number of elements that current adds after all those of older, or 0 if matchElements has to decide.
	countAppended func(older, current version) int
	// reportChange receives each version that changes an element.
	reportChange func(version)
	stateCount   int
}

// traceChanges returns the state of the last version.
func (t *tracer) traceChanges() (last *traceState, err error) {
	states, childCounts := make([]*traceState, len(t.versions)), make([]int, len(t.versions))
	for _, current := range t.versions {
		for _, parentIndex := range current.parentIndexes {
			childCounts[parentIndex]++
		}
	}
	for index, current := range t.versions {
		var parents []*traceState
		for _, parentIndex := range current.parentIndexes {
			if state := states[parentIndex]; state != nil && !slices.Contains(parents, state) {
				parents = append(parents, state)
			}
			if childCounts[parentIndex]--; childCounts[parentIndex] == 0 {
				states[parentIndex] = nil
			}
		}
		// A state that precedes another adds nothing to it.
		slices.SortFunc(parents, func(a, b *traceState) int { return b.number - a.number })
		latest := parents[:0]
		for _, state := range parents {
			if !slices.ContainsFunc(latest, func(later *traceState) bool { return later.ancestors.Bit(state.number) == 1 }) {
				latest = append(latest, state)
			}
		}
		switch isReadable := t.isReadable(current); {
		case len(latest) > 0 && !isReadable, len(latest) == 1 && t.versions[latest[0].versionIndex].stored == current.stored:
			states[index] = latest[0]
		case isReadable:
			if states[index], err = t.computeState(index, latest); err != nil {
				return nil, err
			}
		}
		last = states[index]
	}
	return last, nil
}

// computeState returns the state of the version at index, which follows parents.
func (t *tracer) computeState(index int, parents []*traceState) (_ *traceState, err error) {
	current, state := t.versions[index], &traceState{versionIndex: index, number: t.stateCount}
	t.stateCount++
	state.ancestors.SetBit(&state.ancestors, state.number, 1)
	if len(parents) == 1 {
		if count := t.countAppended(t.versions[parents[0].versionIndex], current); count > 0 {
			state.ancestors.Or(&state.ancestors, &parents[0].ancestors)
			// Only the first child extends the parent's array.
			state.changes = append(parents[0].changes, slices.Repeat([]*changeSet{{{state.number, index}}}, count)...)
			parents[0].changes = slices.Clip(parents[0].changes)
			t.reportChange(current)
			return state, nil
		}
	}
	matches := make([][]rules.ElementMatch, max(len(parents), 1))
	for position := range matches {
		var older version
		if len(parents) > 0 {
			older = t.versions[parents[position].versionIndex]
			state.ancestors.Or(&state.ancestors, &parents[position].ancestors)
		}
		if matches[position], err = t.matchElements(older, current); err != nil {
			return nil, err
		}
	}
	state.changes = make([]*changeSet, len(matches[0]))
	written, inherited, hasChange := &changeSet{{state.number, index}}, make([]inheritedSet, 0, len(parents)), false
	for element := range state.changes {
		isEqual, isShared := len(parents) == 0 && matches[0][element].IsEqual, true
		inherited = inherited[:0]
		for position, parent := range parents {
			if match := matches[position][element]; match.OldIndex >= 0 {
				inherited = append(inherited, inheritedSet{parent, parent.changes[match.OldIndex], match.IsEqual})
				isEqual, isShared = isEqual || match.IsEqual, isShared && match.IsEqual && inherited[0].set == parent.changes[match.OldIndex]
			}
		}
		switch {
		case !isEqual:
			state.changes[element], hasChange = written, true
		case len(inherited) == 0: // a selected cell that does not exist yet
			state.changes[element] = &changeSet{}
		case isShared:
			state.changes[element] = inherited[0].set
		default:
			kept, hasOtherValue := combineSets(inherited)
			if state.changes[element], hasChange = &kept, hasChange || hasOtherValue; hasOtherValue && len(kept) == 0 {
				state.changes[element] = written
			} else if hasOtherValue {
				kept = changeSet{{state.number, kept.getSourceIndex()}}
			}
		}
	}
	if hasChange {
		t.reportChange(current)
	}
	return state, nil
}

// inheritedSet has the latest changes of an element in a parent. isEqual is set if that parent has the element's new value.
type inheritedSet struct {
	parent  *traceState
	set     *changeSet
	isEqual bool
}

// combineSets returns those of the latest changes of all parents that have the new value, and whether there is any other.
func combineSets(inherited []inheritedSet) (kept changeSet, hasOtherValue bool) {
	for _, next := range inherited {
		for _, change := range *next.set {
			isReplaced := slices.ContainsFunc(inherited, func(other inheritedSet) bool {
				return other.parent.ancestors.Bit(change.stateNumber) == 1 &&
					!slices.ContainsFunc(*other.set, func(latest elementChange) bool { return latest.stateNumber == change.stateNumber })
			})
			if hasOtherValue = hasOtherValue || !isReplaced && !next.isEqual; !isReplaced && next.isEqual && !slices.Contains(kept, change) {
				kept = append(kept, change)
			}
		}
	}
	if len(kept) == 0 && !hasOtherValue { // rows without a unique key were matched differently in two parents
		kept = *inherited[slices.IndexFunc(inherited, func(next inheritedSet) bool { return next.isEqual })].set
	}
	return kept, hasOtherValue
}

// getSourceIndex returns the source that Log lists first.
func (s changeSet) getSourceIndex() int {
	return slices.MaxFunc(s, func(a, b elementChange) int { return cmp.Compare(a.sourceIndex, b.sourceIndex) }).sourceIndex
}

package merge

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Conflict is a key that neither a rule nor a resolution settled. A zero value.Ref is an absent key.
type Conflict struct {
	Key    string
	Reason string
	// ID changes when one of the values in contention does. See Resolution.ConflictID.
	ID string
	// HasRule is set if a rule applies to Key, but could not merge it.
	HasRule bool
	// Base is zero if HasBaseConflict is set, which means that the common ancestors conflict on Key.
	Base            value.Ref
	HasBaseConflict bool
	Ours            value.Ref
	// Theirs lists the other heads that changed Key to something else than Ours, by name.
	Theirs []Side
}

// Side is one head's version of a conflicting key.
type Side struct {
	Head
	Value value.Ref
	// IsConflicting is false if a rule can merge this version with each of the others.
	IsConflicting bool
}

const (
	// MaxListedConflicts is the length limit of Result.Conflicts.
	MaxListedConflicts = 100_000
	// maxListedBytes shortens the list further if the keys are long, or many heads changed each.
	maxListedBytes = 80 << 20
)

// addConflicts counts conflicts, which follow the earlier ones in key order, and lists those that fit.
func (r *Result) addConflicts(conflicts []Conflict) {
	if r.conflictingCommits == nil {
		r.conflictingCommits = map[object.Hash]bool{}
	}
	for _, conflict := range conflicts {
		r.ConflictCount++
		r.conflictBytes += int64(estimateSize(len(conflict.Key), len(conflict.Theirs)))
		if r.ConflictCount <= MaxListedConflicts && r.conflictBytes <= maxListedBytes {
			r.Conflicts = append(r.Conflicts, conflict)
		}
		for _, side := range conflict.Theirs {
			if side.IsConflicting {
				r.conflictingCommits[side.Commit] = true
			}
		}
	}
}

func (m *merger) describeConflicts(ctx context.Context, folded *fold) ([]Conflict, error) {
	open := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool { return entry.isSettled })
	conflicts, err := m.findSides(ctx, folded, open)
	if err != nil {
		return nil, err
	}
	for index, entry := range open {
		conflict := &conflicts[index]
		conflict.Key, conflict.Reason, conflict.ID, conflict.Base = entry.key, entry.reason, entry.computeID(), entry.changes[0].base
		conflict.HasRule = entry.rule != nil
		if isSentinel(conflict.Base) {
			conflict.Base, conflict.HasBaseConflict = value.Ref{}, true
		}
		if entry.rule != nil && len(conflict.Theirs) > 1 {
			if err := m.narrowSides(ctx, entry, conflict.Theirs); err != nil {
				return nil, err
			}
		}
	}
	return conflicts, nil
}

// findSides returns a Conflict with only Ours and Theirs for each of the sorted entries.
func (m *merger) findSides(ctx context.Context, folded *fold, entries []*contendedKey) ([]Conflict, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	conflicts := make([]Conflict, len(entries))
	addSide := func(index int, head object.Hash, ref value.Ref) {
		conflict := &conflicts[index]
		isListed := slices.ContainsFunc(conflict.Theirs, func(side Side) bool { return side.Commit == head })
		if !isListed && head != m.ours && (ref != conflict.Ours || !folded.hasHead(m.ours)) {
			conflict.Theirs = append(conflict.Theirs, Side{Head{m.getName(head), head}, ref, true})
		}
	}
	if err := m.readCommits(ctx, []object.Hash{m.ours}); err != nil {
		return nil, err
	}
	err := runConcurrently(ctx, len(entries), func(ctx context.Context, index int) (err error) {
		entry := entries[index]
		if len(folded.steps) == 2 && folded.steps[0].head == m.ours {
			conflicts[index].Ours = entry.initial
		} else if entry.changes[0].head == m.ours {
			conflicts[index].Ours = entry.changes[0].value
		} else {
			conflicts[index].Ours, _, err = tree.Get(ctx, m.objects, m.getTree(m.ours), []byte(entry.key))
		}
		for _, change := range entry.changes {
			addSide(index, change.head, change.value)
		}
		if len(folded.steps) == 2 {
			addSide(index, folded.steps[0].head, entry.initial)
		}
		return err
	})
	if err == nil && len(folded.steps) > 2 {
		err = m.visitOtherSides(ctx, folded, entries, addSide)
	}
	for _, conflict := range conflicts {
		slices.SortFunc(conflict.Theirs, func(a, b Side) int { return strings.Compare(a.Name, b.Name) })
	}
	return conflicts, err
}

func (f *fold) hasHead(head object.Hash) bool {
	return slices.ContainsFunc(f.steps, func(s step) bool { return s.head == head })
}

// visitOtherSides visits each head that, since it diverged from ours, gave an entry one of the values
// in contention. The fold alone does not tell which heads supplied the initial value, or share a change.
func (m *merger) visitOtherSides(ctx context.Context, folded *fold, entries []*contendedKey, visit func(index int, head object.Hash, ref value.Ref)) error {
	prefix := entries[0].key
	for !strings.HasPrefix(entries[len(entries)-1].key, prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	var heads []object.Hash
	var pairs []tree.RootPair
	for index, step := range folded.steps {
		if step.head == m.ours {
			continue
		}
		// Without ours, the first head takes its role.
		reference := m.ours
		if reference.IsZero() {
			reference = folded.steps[0].head
			if index == 0 {
				reference = folded.steps[1].head
			}
		}
		bases, err := m.graph.FindMergeBases(ctx, reference, step.head)
		if err == nil {
			err = m.readCommits(ctx, bases)
		}
		if err != nil {
			return err
		}
		baseTree, err := m.getBaseTree(ctx, bases)
		if err != nil {
			return err
		}
		heads, pairs = append(heads, step.head), append(pairs, tree.RootPair{Base: baseTree, Side: m.getTree(step.head)})
	}
	changes := make([]map[int]value.Ref, len(heads))
	err := runConcurrently(ctx, len(heads), func(ctx context.Context, headIndex int) error {
		changes[headIndex] = map[int]value.Ref{}
		for change, err := range tree.Diff(ctx, m.objects, pairs[headIndex].Base, pairs[headIndex].Side, []byte(prefix)) {
			if err != nil {
				return err
			}
			if index := findKey(entries, string(change.Key)); index >= 0 && slices.Contains(entries[index].listValues(), change.New) {
				changes[headIndex][index] = change.New
			}
		}
		return nil
	})
	for headIndex, head := range heads {
		for index, ref := range changes[headIndex] {
			visit(index, head, ref)
		}
	}
	return err
}

// narrowSides clears IsConflicting on the sides whose cells or fields are not in dispute. If 50 heads
// changed one table and two of them the same cell, only those two remain.
func (m *merger) narrowSides(ctx context.Context, entry *contendedKey, sides []Side) error {
	isConflicting := make([]bool, len(sides))
	for _, rejected := range entry.rejected {
		own, err := m.readVersion(ctx, rejected.value)
		if err != nil {
			return err
		}
		// A malformed version is at fault by itself.
		isMalformed := entry.rule.Validate(own) != nil
		for index, side := range sides {
			if isConflicting[index] = isConflicting[index] || side.Value == rejected.value; isConflicting[index] || isMalformed {
				continue
			}
			current, err := m.readVersion(ctx, side.Value)
			if err != nil {
				return err
			}
			_, reason, err := m.mergeChange(ctx, entry, current, rejected)
			if err != nil {
				return err
			}
			isConflicting[index] = reason != ""
		}
	}
	if slices.Contains(isConflicting, true) {
		for index := range sides {
			sides[index].IsConflicting = isConflicting[index]
		}
	}
	return nil
}

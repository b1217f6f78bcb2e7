package merge

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Conflict is a key that neither a rule nor a resolution settled. A zero value.Ref is an absent key.
type Conflict struct {
	Key    string
	Reason string
	// ID changes when a side or a base does. See Resolution.ConflictID.
	ID string
	// HasRule is set if a rule applies to Key, but could not merge it.
	HasRule bool
	// Base is zero if HasBaseConflict is set, which means that the common ancestors conflict on Key.
	Base            value.Ref
	HasBaseConflict bool
	Ours            value.Ref
	// Theirs lists the other heads that changed Key to something else than Ours, by name.
	Theirs []Side
	// Cells lists the first of the CellCount cells, rows, columns or fields that are in conflict.
	Cells     []CellConflict
	CellCount int
}

// CellConflict is a part of a value that heads changed differently. A nil text is an absent part.
type CellConflict struct {
	rules.Location
	Reason string
	Base   *string
	// Sides lists the heads that changed it. If ours did, that is the first, with the name TakeOurs.
	Sides []CellSide
}

// CellSide is one head's version of a conflicting cell.
type CellSide struct {
	Head
	Value *string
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

// addConflict counts conflict, which follows the earlier ones in key order, and lists it if it fits.
func (r *Result) addConflict(conflict Conflict) {
	if r.canListConflict() {
		r.Conflicts = append(r.Conflicts, conflict)
	}
	if r.conflictingCommits == nil {
		r.conflictingCommits = map[object.Hash]bool{}
	}
	for _, side := range conflict.Theirs {
		if side.IsConflicting {
			r.conflictingCommits[side.Commit] = true
		}
	}
	r.ConflictCount++
	r.conflictBytes += int64(estimateSize(len(conflict.Key), len(conflict.Theirs)))
	for _, cell := range conflict.Cells {
		r.conflictBytes += int64(estimateSize(len(cell.Reason)+len(getCellText(cell.Base).text), len(cell.Sides)))
		for _, side := range cell.Sides {
			r.conflictBytes += int64(len(getCellText(side.Value).text))
		}
	}
}

func (r *Result) canListConflict() bool {
	return r.ConflictCount < MaxListedConflicts && r.conflictBytes < maxListedBytes
}

// reportConflicts adds the open keys of the batch to result.
func (m *merger) reportConflicts(ctx context.Context, folded *fold, result *Result) error {
	open := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool { return entry.isSettled })
	conflicts, err := m.findSides(ctx, folded, open)
	if err != nil {
		return err
	}
	for start, end := range splitByRuleMemory(open) {
		err := runConcurrently(ctx, end-start, func(ctx context.Context, offset int) error {
			return m.describeConflict(ctx, folded, open[start+offset], &conflicts[start+offset], result)
		})
		if err != nil {
			return err
		}
		for _, conflict := range conflicts[start:end] {
			result.addConflict(conflict)
		}
		clear(conflicts[start:end])
	}
	return nil
}

// describeConflict completes conflict, which comes from findSides, and adds its heads to the graph of result.
func (m *merger) describeConflict(
	ctx context.Context, folded *fold, entry *contendedKey, conflict *Conflict, result *Result,
) error {
	conflict.Key, conflict.Reason = entry.key, entry.reason
	conflict.ID = entry.computeID() + idSeparator + conflict.computeSidesID() + idSeparator + entry.computeBasesID()
	conflict.Base, conflict.HasRule = entry.changes[0].base, entry.rule != nil
	if isSentinel(conflict.Base) {
		conflict.Base, conflict.HasBaseConflict = value.Ref{}, true
	}
	// The rule may run again here, since the cells of a whole batch may not fit in memory.
	if entry.rule != nil && !entry.hasDeletion() && (result.canListConflict() || len(conflict.Theirs) > 1) {
		if err := m.describeCells(ctx, folded, entry, conflict, result.conflictGraph); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(conflict.Theirs, func(side Side) bool { return side.IsConflicting }) {
		result.conflictGraph.addWholeValueConflict(entry, conflict, func(ref value.Ref) bool {
			return entry.rule != nil && entry.hasDeletion() && !ref.IsZero()
		})
	}
	return nil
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
			conflict.Theirs = append(conflict.Theirs, Side{Head: Head{m.getName(head), head}, Value: ref})
		}
	}
	if err := m.cache.readCommits(ctx, []object.Hash{m.ours}); err != nil {
		return nil, err
	}
	err := runConcurrently(ctx, len(entries), func(ctx context.Context, index int) (err error) {
		entry := entries[index]
		if len(folded.steps) == 2 && folded.steps[0].head == m.ours {
			conflicts[index].Ours = entry.initial
		} else if entry.changes[0].head == m.ours {
			conflicts[index].Ours = entry.changes[0].value
		} else {
			conflicts[index].Ours, _, err = tree.Get(ctx, m.cache.objects, m.cache.getTree(m.ours), []byte(entry.key))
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

func (f *fold) hasHead(head object.Hash) bool { return f.findStep(head) >= 0 }

// findStep returns the index of the step of head, or -1.
func (f *fold) findStep(head object.Hash) int {
	return slices.IndexFunc(f.steps, func(s step) bool { return s.head == head })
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
		baseTree, err := m.findBaseTree(ctx, step.head, reference)
		if err != nil {
			return err
		}
		heads, pairs = append(heads, step.head), append(pairs, tree.RootPair{Base: baseTree, Side: m.cache.getTree(step.head)})
	}
	changes := make([]map[int]value.Ref, len(heads))
	err := runConcurrently(ctx, len(heads), func(ctx context.Context, headIndex int) error {
		changes[headIndex] = map[int]value.Ref{}
		for change, err := range tree.Diff(ctx, m.cache.objects, pairs[headIndex].Base, pairs[headIndex].Side, []byte(prefix)) {
			if err != nil {
				return err
			}
			if index := findKey(entries, string(change.Key)); index >= 0 {
				changes[headIndex][index] = change.New
			}
		}
		return nil
	})
	changedValues := make([][]value.Ref, len(entries))
	for _, ofHead := range changes {
		for index, ref := range ofHead {
			changedValues[index] = append(changedValues[index], ref)
		}
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		entries[index].restoredValues, err = m.findRestoredValues(ctx, folded, entries[index], changedValues[index])
	}
	for headIndex, head := range heads {
		for index, ref := range changes[headIndex] {
			if slices.Contains(entries[index].listValues(), ref) || slices.Contains(entries[index].restoredValues, ref) {
				visit(index, head, ref)
			}
		}
	}
	return err
}

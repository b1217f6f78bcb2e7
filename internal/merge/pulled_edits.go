package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A fold has no version of a merged head whose edit another head has pulled and changed further. This file keeps
// a resolution against that other head from discarding the pulled edit.

// readChangeSince returns what head has done to key since it diverged from otherHead, which may be zero.
func (m *merger) readChangeSince(ctx context.Context, key string, head, otherHead object.Hash) (change, error) {
	m.sideMutex.Lock()
	defer m.sideMutex.Unlock()
	baseTree, err := tree.EmptyRoot, m.cache.readCommits(ctx, []object.Hash{head})
	if err == nil && !otherHead.IsZero() {
		baseTree, err = m.findBaseTree(ctx, head, otherHead)
	}
	if err != nil {
		return change{}, err
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, []object.Hash{baseTree, m.cache.getTree(head)}, []byte(key))
	if err != nil {
		return change{}, err
	}
	return change{head: head, base: refs[0], value: refs[1]}, nil
}

// listPulledSides returns the merged heads that have edited the key of entry since they diverged from ours, and whose
// value is none of its versions.
func (m *merger) listPulledSides(ctx context.Context, entry *contendedKey) (sides []change, _ error) {
	if len(m.others) < 2 {
		return nil, nil
	}
	values := entry.listValues()
	for _, head := range m.others {
		side, err := m.readChangeSince(ctx, entry.key, head.Commit, m.ours)
		if err != nil {
			return nil, err
		}
		if side.value != side.base && !side.value.IsZero() && !slices.Contains(values, side.value) && !slices.Contains(sides, side) {
			sides = append(sides, side)
		}
	}
	return sides, nil
}

// listCleanPulledSides returns those of listPulledSides that are in no conflict, and that the taken side has not pulled.
func (m *merger) listCleanPulledSides(ctx context.Context, entry *contendedKey) (cleanSides []change, _ error) {
	sides, err := m.listPulledSides(ctx, entry)
	if err != nil || len(sides) == 0 {
		return nil, err
	}
	cells := m.newCellMerger(entry)
	outcome, err := cells.getOutcome(ctx, entry)
	if err != nil {
		return nil, err
	}
	inspector := cells.newCellInspector(listCellConflicts(outcome))
	for _, side := range sides {
		sinceTaken, err := m.readChangeSince(ctx, entry.key, side.head, entry.source)
		if err != nil {
			return nil, err
		}
		takesPart, err := inspector.findParticipation(ctx, side)
		if err != nil {
			return nil, err
		}
		if sinceTaken.value != sinceTaken.base && !slices.Contains(takesPart, true) {
			cleanSides = append(cleanSides, side)
		}
	}
	return cleanSides, nil
}

// listDiscardedHeads names up to maxNamedSideCount heads that are in no conflict, and have an edit since they diverged
// from the taken side that entry.result lacks. That includes edits which ours has pulled. For a result that no head
// has, the first conflicting side of conflict counts as the taken one.
func (m *merger) listDiscardedHeads(ctx context.Context, entry *contendedKey, conflict Conflict) (names []string, _ error) {
	if len(m.others) < 2 || len(conflict.Theirs) == 0 {
		return nil, nil
	}
	firstConflicting := slices.IndexFunc(conflict.Theirs, func(side Side) bool { return side.IsConflicting })
	taken := cmp.Or(entry.source, conflict.Theirs[max(firstConflicting, 0)].Commit)
	for _, head := range m.others {
		isConflicting := slices.ContainsFunc(conflict.Theirs, func(side Side) bool { return side.Commit == head.Commit && side.IsConflicting })
		if isConflicting || len(names) == maxNamedSideCount {
			continue
		}
		side, err := m.readChangeSince(ctx, entry.key, head.Commit, taken)
		if err != nil {
			return nil, err
		}
		if isDiscarded, err := m.isCleanEditDiscarded(ctx, entry, conflict, side); err != nil {
			return nil, err
		} else if isDiscarded {
			names = append(names, m.getName(head.Commit))
		}
	}
	return names, nil
}

// isCleanEditDiscarded reports whether entry.result lacks the change of side, although side merges with that result
// and with each head of conflict.
func (m *merger) isCleanEditDiscarded(ctx context.Context, entry *contendedKey, conflict Conflict, side change) (bool, error) {
	if isKept, err := m.newCellMerger(entry).containsChange(ctx, entry.result, side); err != nil || isKept {
		return false, err
	}
	if isClean, err := m.canMergeChange(ctx, entry, entry.result, side); err != nil || !isClean {
		return false, err
	}
	for _, other := range append([]Side{{Head: Head{Commit: m.ours}, Value: conflict.Ours}}, conflict.Theirs...) {
		sinceOther, err := m.readChangeSince(ctx, entry.key, side.head, other.Commit)
		if err != nil {
			return false, err
		}
		if isClean, err := m.canMergeChange(ctx, entry, other.Value, sinceOther); err != nil || !isClean {
			return false, err
		}
	}
	return true, nil
}

// canMergeChange reports whether the rule of entry merges side into the value ref without a conflict.
func (m *merger) canMergeChange(ctx context.Context, entry *contendedKey, ref value.Ref, side change) (bool, error) {
	if ref == side.base || ref == side.value || side.value == side.base {
		return true, nil
	}
	pair := &contendedKey{key: entry.key, initial: ref, changes: []change{side}, rule: entry.rule}
	if pair.findObstacle(entry.rule) != "" {
		return false, nil
	}
	outcome, err := m.newCellMerger(pair).mergeWithoutReport(ctx, nil)
	return err == nil && outcome.ConflictCount == 0, err
}

// checkPulledEdits refuses to keep the deleted element of conflicts[index] if one of partial.pulledSides has edited
// it, unless a version that keeps the element has pulled that side.
func (c *cellInspector) checkPulledEdits(ctx context.Context, partial *preparedResolution, index int) error {
	for _, side := range partial.pulledSides {
		if isSentinel(side.base) {
			side.base = c.versions[0].base
		}
		changes, err := c.inspectChange(ctx, side.base, side.value)
		if err != nil {
			return err
		}
		baseChanges, err := c.inspectChange(ctx, c.versions[0].base, side.base)
		if err != nil {
			return err
		}
		if !changes[index].IsChanged && !baseChanges[index].IsShifted {
			continue
		}
		if isKept, err := c.isPulledByKeepingVersion(ctx, partial.steps, side, index); err != nil {
			return err
		} else if !isKept {
			return c.newRefusal(index, "a head deleted it after merging an edit of it from "+c.merger.getName(side.head))
		}
	}
	return nil
}

// isPulledByKeepingVersion reports whether the head of one of steps has pulled side, and has a version that keeps
// the element of conflicts[index].
func (c *cellInspector) isPulledByKeepingVersion(ctx context.Context, steps []step, side change, index int) (bool, error) {
	for _, step := range steps {
		version, err := c.merger.readChangeSince(ctx, c.key, step.head, side.head)
		if err != nil {
			return false, err
		}
		if version.base != side.value || c.findVersion(version.value) < 0 {
			continue
		}
		changes, err := c.inspectChange(ctx, version.base, version.value)
		if err != nil || !changes[index].IsShifted && (!changes[index].IsChanged || changes[index].New != nil) {
			return err == nil, err
		}
	}
	return false, nil
}

package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// findRestoredValues returns the values of entry that the fold takes for superseded, although a head has written them after it diverged
// from all heads with other values. Such a head has restored an older value, at which another head has forked. The result does not
// depend on the order of the steps. changedValues are those that the other heads have written since they diverged from ours.
func (m *merger) findRestoredValues(ctx context.Context, folded *fold, entry *contendedKey, changedValues []value.Ref) (restored []value.Ref, _ error) {
	ourValue, err := m.cache.readKey(ctx, m.ours, entry.key)
	if err != nil {
		return nil, err
	}
	unsuperseded := entry.listUnsupersededValues()
	candidates := slices.DeleteFunc(append(slices.Concat(changedValues, entry.listValues()), ourValue), func(ref value.Ref) bool {
		return slices.Contains(unsuperseded, ref)
	})
	if len(candidates) == 0 {
		return nil, nil
	}
	stepValues, err := m.cache.readStepValues(ctx, folded, []byte(entry.key))
	if err != nil {
		return nil, err
	}
	for index, current := range folded.steps {
		ref := stepValues[2*index+1]
		// A later step that changes nothing, and whose head has changed nothing since it diverged from ours, has only inherited the value.
		isInherited := index > 0 && ref == stepValues[2*index] && current.head != m.ours && !slices.Contains(changedValues, ref)
		if isInherited || !slices.Contains(candidates, ref) || slices.Contains(restored, ref) {
			continue
		}
		var others []object.Hash
		for otherIndex, other := range folded.steps {
			if stepValues[2*otherIndex+1] != ref {
				others = append(others, other.head)
			}
		}
		if isWritten, err := m.isWrittenSinceBases(ctx, entry.key, ref, current.head, others); err != nil {
			return nil, err
		} else if isWritten {
			restored = append(restored, ref)
		}
	}
	return restored, nil
}

// isWrittenSinceBases reports whether ref, the value of key in head, is in none of the merge bases of head and others.
func (m *merger) isWrittenSinceBases(ctx context.Context, key string, ref value.Ref, head object.Hash, others []object.Hash) (bool, error) {
	bases, err := m.graph.FindMergeBasesOfSets(ctx, []object.Hash{head}, others)
	if len(bases) == 0 || err != nil {
		return !ref.IsZero(), err
	}
	for _, base := range bases {
		if baseValue, err := m.cache.readKey(ctx, base, key); baseValue == ref || err != nil {
			return false, err
		}
	}
	return true, nil
}

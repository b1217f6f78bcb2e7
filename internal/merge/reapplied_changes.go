package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// After two equal changes and a revert of one, the merge of several bases can have the changed value although the real
// merges of those bases have the reverted one. A head that makes the change again then equals the base tree, and the
// other head seems to have replaced a value that it has never written. This file finds those keys.

// maxShortSideLength is the number of own commits up to which mayHaveReappliedKey examines a side. It affects no result.
const maxShortSideLength = 256

func keepOurs(_ []byte, _, ours, _ value.Ref) (value.Ref, error) { return ours, nil }

// mayHaveReappliedKey reports false if the changes of one short side of step index rule out such a key. sides has the trees of the head and
// of the earlier heads. A lab's pull then need not compare the keys of the whole fleet.
func (m *merger) mayHaveReappliedKey(ctx context.Context, folded *fold, index int, sides [2]object.Hash) (bool, error) {
	current, baseTree := folded.steps[index], folded.trees[index-1].Base
	for side, heads := range [2][]object.Hash{{current.head}, listHeads(folded.steps[:index])} {
		commits, isShort, err := m.getIndexedGraph().ListOwnCommits(ctx, heads, current.bases, maxShortSideLength)
		if err == nil && isShort {
			err = m.readWriteSets(ctx, commits)
		}
		if err != nil {
			return false, err
		} else if !isShort {
			continue
		}
		// Either the side has the value of a base, which the base tree lacks, or it has written the value of the base tree.
		for _, base := range current.bases {
			if replaced, err := tree.Merge(ctx, m.objects, m.getTree(base), sides[side], baseTree, keepOurs); err != nil || replaced != sides[side] {
				return true, err
			}
		}
		var keys []string
		for _, commit := range commits {
			if keys = slices.AppendSeq(keys, maps.Keys(m.writeSets[commit].writes)); m.writeSets[commit].hasAllKeys {
				return true, nil
			}
		}
		keys = slices.Compact(slices.Sorted(slices.Values(keys)))
		values, err := m.readValues(ctx, []object.Hash{sides[side], baseTree}, keys)
		return err != nil || slices.ContainsFunc(keys, func(key string) bool { return values[0][key] == values[1][key] }), err
	}
	return true, nil
}

// listReappliedKeys returns the keys in which step index keeps the value of one of its bases, which that side has not
// written, over a value that the other side has written after seeing that one. roots has the result of the fold before and after the step.
func (m *merger) listReappliedKeys(ctx context.Context, folded *fold, index int, roots [2]object.Hash) (keys [][]byte, _ error) {
	current, pair := folded.steps[index], folded.trees[index-1]
	if len(current.bases) < 2 || m.isVersion2 { // the base tree of version 2 has a conflict for such a key
		return nil, nil
	}
	if isPossible, err := m.mayHaveReappliedKey(ctx, folded, index, [2]object.Hash{pair.Side, roots[0]}); !isPossible || err != nil {
		return nil, err
	}
	var ownCommits [2][]object.Hash // those of the step's head, and those of the earlier heads
	for _, base := range current.bases {
		// replaced differs from the result in the keys where the result has the value of base, and the base tree has another.
		replaced, err := tree.Merge(ctx, m.objects, m.getTree(base), roots[1], pair.Base, keepOurs)
		if err != nil {
			return nil, err
		}
		for change, err := range tree.Diff(ctx, m.objects, replaced, roots[1], nil) {
			var values []value.Ref
			if err == nil {
				values, err = tree.GetInTrees(ctx, m.objects, []object.Hash{pair.Side, roots[0]}, change.Key)
			}
			isLost := err == nil && slices.Contains(values, change.Old)
			for side := 0; side < len(ownCommits) && isLost && err == nil; side++ {
				if ownCommits[side] == nil {
					heads := [2][]object.Hash{{current.head}, listHeads(folded.steps[:index])}
					ownCommits[side], err = m.readOwnCommits(ctx, heads[side], heads[1-side])
				}
				var isWritten bool
				if err == nil && values[side] == change.Old {
					isWritten, err = m.hasWrite(ctx, ownCommits[side], change.Key, change.Old, base)
				} else if err == nil {
					isWritten, err = m.hasWrite(ctx, ownCommits[side], change.Key, change.New, object.Hash{})
				}
				isLost = isWritten == (values[side] == change.Old)
			}
			if err != nil {
				return nil, err
			} else if isLost {
				keys = append(keys, slices.Clone(change.Key))
			}
		}
	}
	return keys, nil
}

// readOwnCommits returns the ancestors of heads that otherHeads lack, and loads them into m.writeSets.
func (m *merger) readOwnCommits(ctx context.Context, heads, otherHeads []object.Hash) ([]object.Hash, error) {
	commits, err := m.listOwnCommits(ctx, heads, otherHeads)
	if err != nil {
		return nil, err
	}
	return commits, m.readWriteSets(ctx, commits)
}

// hasWrite reports whether one of commits, which m.writeSets has, may have written ref to key. Unless base is zero,
// only a commit that has seen its value counts.
func (m *merger) hasWrite(ctx context.Context, commits []object.Hash, key []byte, ref value.Ref, base object.Hash) (bool, error) {
	for _, commit := range commits {
		write, isWritten := m.writeSets[commit].writes[string(key)]
		if m.writeSets[commit].hasAllKeys {
			refs, err := tree.GetInTrees(ctx, m.objects, append([]object.Hash{m.getTree(commit)}, m.listParentTrees(commit)...), key)
			if err != nil {
				return false, err
			}
			write.value, isWritten = refs[0], slices.ContainsFunc(refs[1:], func(parent value.Ref) bool { return parent != refs[0] })
		}
		if !isWritten || write.value != ref {
			continue
		} else if base.IsZero() {
			return true, nil
		}
		if hasSeen, err := m.hasSeenValue(ctx, commit, base, key, func(a, b value.Ref) bool { return a != b }); hasSeen || err != nil {
			return hasSeen, err
		}
	}
	return false, nil
}

// hasSeenValue reports whether a merge base of commit and other has key as other has it.
func (m *merger) hasSeenValue(ctx context.Context, commit, other object.Hash, key []byte, areDifferent func(a, b value.Ref) bool) (bool, error) {
	shared, err := m.indexedGraph.FindMergeBases(ctx, commit, other)
	if err == nil {
		err = m.readCommits(ctx, shared)
	}
	var refs []value.Ref
	if err == nil {
		refs, err = m.readKeyOfMembers(ctx, append(shared, other), string(key))
	}
	return err == nil && slices.ContainsFunc(refs[:len(shared)], func(ref value.Ref) bool { return !areDifferent(ref, refs[len(shared)]) }), err
}

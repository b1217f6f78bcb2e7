package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A segmented key merges as one value: the manifest decides, and the segments are those of a commit that has that manifest.

// settleSegments settles the contended segments of the batch, withholds manifests from the rules, and adds the keys of both to folded.segmentedKeys.
func (m *commitCache) settleSegments(ctx context.Context, folded *fold) error {
	for _, entry := range folded.keys {
		if owner, isSegment := segment.CutKey(entry.key); isSegment {
			entry.isSettled, entry.result, folded.segmentedKeys[owner] = true, value.Ref{}, true
			continue
		}
		hasManifest, err := m.containsManifest(ctx, entry.listRuleInputs())
		if err != nil {
			return err
		} else if !hasManifest {
			continue
		}
		folded.segmentedKeys[entry.key] = true
		if !entry.isSettled && !entry.isResolved && !folded.isBase && entry.reason == "" {
			entry.result, entry.isSettled = entry.mergeEquivalentValues()
		}
		if !entry.isSettled || !entry.isResolved && !slices.Contains(entry.listValues(), entry.result) {
			entry.isSettled, entry.reason = false, cmp.Or(entry.reason, entry.findObstacle(nil)+"; no rule merges an append-only file")
		}
	}
	return nil
}

// mergeEquivalentValues merges a key that is contended only because a manifest differs from the ordinary value with its content. A value
// replaces another only in a merge of two heads with one base, which needs no check of equal changes or of provenance.
func (k *contendedKey) mergeEquivalentValues() (_ value.Ref, isMerged bool) {
	if k.hasBaseConflict() {
		return value.Ref{}, false
	} else if !slices.ContainsFunc(k.listValues(), func(ref value.Ref) bool { return !segment.AreEquivalent(ref, k.initial) }) {
		return k.initial, true
	} else if len(k.steps) > 2 || len(k.steps[1].bases) > 1 {
		return value.Ref{}, false
	}
	switch only := k.changes[0]; {
	case segment.AreEquivalent(only.base, only.value):
		return k.initial, true
	case segment.AreEquivalent(only.base, k.initial):
		return only.value, true
	}
	return value.Ref{}, false
}

// addSegmentedKeysOfFold adds to folded.segmentedKeys those of m, and the keys whose segments the fold may have mixed although none is contended.
// A base of version 2 omits the segments that an earlier merge has replaced, since its record does not list them.
func (m *merger) addSegmentedKeysOfFold(ctx context.Context, folded *fold) error {
	maps.Copy(folded.segmentedKeys, m.segmentedKeys)
	for index, current := range folded.steps {
		if m.isVersion2 && len(current.bases) > 0 {
			own, err := m.findOwnChanges(ctx, current, listHeads(folded.steps[:index]))
			if err != nil {
				return err
			}
			maps.Copy(folded.segmentedKeys, own.isSegmented)
		}
	}
	return nil
}

func (m *commitCache) containsManifest(ctx context.Context, refs []value.Ref) (bool, error) {
	for _, ref := range refs {
		if ref.Size == segment.ManifestSize {
			data, err := value.ReadAll(ctx, m.objects, ref, ref.Size)
			if _, isManifest := segment.DecodeManifest(data); isManifest || err != nil {
				return isManifest, err
			}
		}
	}
	return false, nil
}

// addChangedManifests adds to m.segmentedKeys each key that may have another manifest in target than in base. The current
// branch can have the content of base in other segments, to which the change does not apply.
func (m *merger) addChangedManifests(ctx context.Context, base, target object.Hash) error {
	for change, err := range tree.Diff(ctx, m.cache.objects, m.cache.getTree(base), m.cache.getTree(target), nil) {
		if err != nil {
			return err
		} else if (change.Old.Size == segment.ManifestSize || change.New.Size == segment.ManifestSize) && !segment.IsKey(change.Key) {
			m.segmentedKeys[string(change.Key)] = true
		}
	}
	return nil
}

// replaceSegments gives each of folded.segmentedKeys in the tree root the segments of the first head, or else base, that has its value.
func (m *merger) replaceSegments(ctx context.Context, folded *fold, root object.Hash) (object.Hash, error) {
	commits := listHeads(folded.steps)
	for _, step := range folded.steps {
		commits = append(commits, step.bases...)
	}
	if !folded.isBase {
		commits = append(commits, m.ours)
	}
	var edits []tree.Entry
	addEdit := func(edit tree.Entry) error { edits = append(edits, edit); return nil }
	for key := range folded.segmentedKeys {
		source, err := m.cache.findSegmentSource(ctx, commits, root, key)
		if err == nil {
			err = segment.Replace(ctx, m.cache.objects, root, source, key, addEdit)
		}
		if err != nil {
			return root, err
		}
	}
	slices.SortFunc(edits, func(a, b tree.Entry) int { return slices.Compare(a.Key, b.Key) })
	return applyEntries(ctx, m.cache.objects, root, edits)
}

// findSegmentSource returns the tree of the first of commits in which key is as in the tree root, or else the empty tree.
// An ordinary value keeps its unused segments too, because a later import on its branch can use them again.
func (m *commitCache) findSegmentSource(ctx context.Context, commits []object.Hash, root object.Hash, key string) (object.Hash, error) {
	result, _, err := tree.Get(ctx, m.objects, root, []byte(key))
	if err != nil {
		return tree.EmptyRoot, err
	}
	for _, commit := range commits {
		if ref, err := m.readKey(ctx, commit, key); err != nil {
			return tree.EmptyRoot, err
		} else if ref == result {
			return m.getTree(commit), nil
		}
	}
	return tree.EmptyRoot, nil
}

package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// prefersEditOverDeletion reports whether a head deleted the key, and the most preferred side keeps it.
func (k *contendedKey) prefersEditOverDeletion() bool {
	return k.partial != nil && len(k.partial.preferred) > 0 && !k.partial.preferred[0].value.IsZero() && k.hasDeletion()
}

// ignoreDeletions sets entry.undeletedVersions to the changes of the steps if no head had deleted the key.
//
// A deleting head cannot be skipped, because it may be the only one that contains edits which it pulled
// from other branches. It is given the value that it had before the deletion.
func (m *merger) ignoreDeletions(ctx context.Context, folded *fold, entry *contendedKey) error {
	roots := []object.Hash{tree.EmptyRoot, folded.firstTree}
	for _, pair := range folded.trees {
		roots = append(roots, pair.Base, pair.Side)
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, roots, []byte(entry.key))
	if err != nil {
		return err
	}
	var keepingHeads []object.Hash
	for index, step := range folded.steps {
		if !refs[2*index+1].IsZero() {
			keepingHeads = append(keepingHeads, step.head)
		}
	}
	var versions []change
	for index, step := range folded.steps {
		version := change{head: step.head, base: refs[2*index], value: refs[2*index+1]}
		// ApplyChange has no graph. A base without the key means that an earlier step has the same deletion.
		if version.value.IsZero() && m.graph != nil && (index == 0 || !version.base.IsZero()) {
			if version.value, err = m.readDeletedValue(ctx, step.head, keepingHeads, entry.key); err != nil {
				return err
			}
		}
		switch {
		case version.value.IsZero() || version.value == version.base:
		case len(versions) == 1 && versions[0].value == version.base:
			versions[0] = version
		default:
			versions = append(versions, version)
		}
	}
	if len(versions) > 1 {
		versions[0].base = versions[1].base
	}
	entry.undeletedVersions = versions
	return nil
}

// readDeletedValue returns the value that key had in the history of head before it was deleted. It does
// not search the history that head shares with keepingHeads.
func (m *merger) readDeletedValue(
	ctx context.Context, head object.Hash, keepingHeads []object.Hash, key string,
) (value.Ref, error) {
	ownCommits, err := m.getIndexedGraph().ListCommits(ctx, graph.Range{Heads: []object.Hash{head}, Others: keepingHeads})
	if err != nil {
		return value.Ref{}, err
	}
	isUnvisited := map[object.Hash]bool{}
	for _, commit := range ownCommits {
		isUnvisited[commit] = true
	}
	var commitsWithKey []object.Hash
	for pending := []object.Hash{head}; len(pending) > 0; pending = pending[1:] {
		commit := pending[0]
		ref, err := m.cache.readKey(ctx, commit, key)
		switch {
		case err != nil:
			return value.Ref{}, err
		case !ref.IsZero():
			commitsWithKey = append(commitsWithKey, commit)
		case isUnvisited[commit]:
			delete(isUnvisited, commit)
			pending = append(pending, m.cache.commits[commit].Parents...)
		}
	}
	slices.SortFunc(commitsWithKey, object.Hash.Compare)
	return m.readBaseValue(ctx, slices.Compact(commitsWithKey), key)
}

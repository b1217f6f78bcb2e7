package objectwalk

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// HasAddedObjects reports whether store, whose Read never downloads, has every object that commit adds to its parents.
func HasAddedObjects(ctx context.Context, store interface {
	object.Reader
	Has(object.Hash) (bool, error)
}, commit object.Hash,
) (bool, error) {
	err := WalkCommit(ctx, store, commit, func(hash object.Hash, _ object.Kind) error {
		if isStored, err := store.Has(hash); isStored || err != nil {
			return err
		}
		return object.NewMissingError(hash)
	})
	if failure.IsUnavailable(err) {
		return false, nil
	}
	return err == nil, err
}

// ListNewestComplete returns the complete ones among commits, which has parents first, apart from their ancestors. A commit is complete if
// hasObjects reports so for it and for each of its ancestors among commits.
func ListNewestComplete(ctx context.Context, reader object.Reader, commits []object.Hash, hasObjects func(object.Hash) (bool, error)) ([]object.Hash, error) {
	isIncomplete, isNewest := map[object.Hash]bool{}, map[object.Hash]bool{}
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, reader, hash)
		if err == nil && !slices.ContainsFunc(commit.Parents, func(parent object.Hash) bool { return isIncomplete[parent] }) {
			isNewest[hash], err = hasObjects(hash)
		}
		if err != nil {
			return nil, err
		} else if isIncomplete[hash] = !isNewest[hash]; isNewest[hash] {
			for _, parent := range commit.Parents {
				delete(isNewest, parent)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(commits), func(hash object.Hash) bool { return !isNewest[hash] }), nil
}

package objectwalk

import (
	"context"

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

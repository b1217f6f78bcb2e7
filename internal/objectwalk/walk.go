// Package objectwalk walks the objects that a commit adds to its parents, and downloads them in batches through any
// object.Reader.
package objectwalk

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A Visitor receives the objects of a walk.
type Visitor = func(object.Hash, object.Kind) error

// WalkCommit visits the objects of a commit's tree that its parents' trees may lack.
func WalkCommit(ctx context.Context, reader object.Reader, hash object.Hash, visit Visitor) error {
	root, bases, err := readTrees(ctx, reader, hash)
	if err != nil {
		return err
	}
	return tree.WalkAdded(ctx, reader, root, bases, visit)
}

// WalkChangedValues is tree.WalkChangedValues for a commit's tree and those of its parents.
func WalkChangedValues(ctx context.Context, reader object.Reader, hash object.Hash,
	visit value.Visitor, visitAll func(object.Hash, object.Kind) error,
) error {
	root, bases, err := readTrees(ctx, reader, hash)
	if err != nil {
		return err
	}
	return tree.WalkChangedValues(ctx, reader, root, bases, visit, visitAll)
}

// readTrees returns the tree of the commit hash, and those of its parents.
func readTrees(ctx context.Context, reader object.Reader, hash object.Hash) (root object.Hash, bases []object.Hash, err error) {
	commit, err := object.ReadCommit(ctx, reader, hash)
	if err != nil {
		return root, nil, err
	}
	if err := reader.Prefetch(ctx, commit.Parents); err != nil {
		return root, nil, err
	}
	bases = make([]object.Hash, len(commit.Parents))
	for index, parentHash := range commit.Parents {
		parent, err := object.ReadCommit(ctx, reader, parentHash)
		if err != nil {
			return root, nil, err
		}
		bases[index] = parent.Tree
	}
	return commit.Tree, bases, nil
}

package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// addedObjects are the objects that a commit adds to its ancestors, as far as its tree nodes and chunk lists are readable.
type addedObjects struct {
	// available are in the clone, and lost have no copy.
	available, lost []object.Hash
	// hasLostReferences is set if a parent, or a tree node or a chunk list of the commit or of a parent, is unreadable. The
	// objects are then those that the commit adds to the ancestor base, which may be nil.
	hasLostReferences bool
	base              *inventoryCommit
}

// readAddedObjects downloads what commit adds to its ancestors. Unlike fetch.DownloadCommit, it continues after an
// object that has no copy, and does not count the lost objects that only an ancestor needs.
func (h *headSelector) readAddedObjects(ctx context.Context, commit *inventoryCommit) (added addedObjects, err error) {
	s := h.step
	var hashes []object.Hash
	err = remote.WalkCommit(ctx, s.local.Reader, commit.hash, func(hash object.Hash, _ object.Kind) error {
		hashes = append(hashes, hash)
		return nil
	})
	if added.hasLostReferences = remote.IsUnavailable(err); added.hasLostReferences {
		var others []object.Hash
		others, added.base, err = h.listReadableObjects(ctx, commit)
		hashes = append(hashes, others...)
	}
	if err != nil {
		return added, err
	}
	added.available, added.lost, err = s.downloadObjects(ctx, hashes)
	return added, err
}

// checkedCache takes a corrupt record for an absent one, so that a download replaces it.
type checkedCache struct{ fetch.Cache }

// Has reports whether the object hash is readable.
func (c checkedCache) Has(hash object.Hash) (bool, error) {
	if isStored, err := c.Cache.Has(hash); !isStored || err != nil {
		return false, err
	}
	_, _, err := c.Read(context.Background(), hash)
	if remote.IsUnavailable(err) {
		return false, nil
	}
	return err == nil, err
}

// downloadObjects downloads hashes into the clone, and divides them into those that have an intact copy and the others.
func (s *step) downloadObjects(ctx context.Context, hashes []object.Hash) (available, lost []object.Hash, err error) {
	for batch := range slices.Chunk(sliceutil.RemoveDuplicates(hashes), maxBatchCount) {
		if err := s.local.Reader.Prefetch(ctx, batch); err != nil && !remote.IsUnavailable(err) {
			return nil, nil, err
		}
		for _, hash := range batch {
			if isIntact, err := (checkedCache{s.local.Store}).Has(hash); err != nil {
				return nil, nil, err
			} else if isIntact {
				available = append(available, hash)
			} else {
				lost = append(lost, hash)
			}
		}
	}
	return available, lost, nil
}

// listReadableObjects returns the objects that commit adds to base, its nearest first-parent ancestor with a readable
// root. It includes the unreadable tree nodes and chunk lists, without what they refer to.
func (h *headSelector) listReadableObjects(ctx context.Context, commit *inventoryCommit,
) (hashes []object.Hash, base *inventoryCommit, err error) {
	s := h.step
	root, isReadable, err := s.readRoot(ctx, commit)
	if err != nil || !isReadable {
		return []object.Hash{root}, nil, err
	}
	baseRoot, isVisited := tree.EmptyRoot, map[*inventoryCommit]bool{} // inferred parents can form a cycle
	for ancestor := commit; base == nil && len(ancestor.parents) > 0 && !isVisited[ancestor]; {
		isVisited[ancestor], ancestor = true, ancestor.parents[0]
		if ancestorRoot, isReadable, err := s.readRoot(ctx, ancestor); err != nil {
			return nil, nil, err
		} else if isReadable && ancestor.generation < commit.generation {
			base, baseRoot = ancestor, ancestorRoot
		}
	}
	hashes, err = fetch.ListReadableObjects(ctx, s.local.Reader, root, baseRoot)
	return hashes, base, err
}

// readRoot returns the root of the tree of commit, and whether both are readable.
func (s *step) readRoot(ctx context.Context, commit *inventoryCommit) (root object.Hash, isReadable bool, err error) {
	if commit.isLost() {
		return root, false, nil
	}
	decoded, err := object.ReadCommit(ctx, s.local.Reader, commit.hash)
	if err != nil {
		return root, false, err
	} else if decoded.Tree == tree.EmptyRoot {
		return decoded.Tree, true, nil
	}
	_, lost, err := s.downloadObjects(ctx, []object.Hash{decoded.Tree})
	return decoded.Tree, len(lost) == 0, err
}

package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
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

// downloadObjects downloads hashes into the clone, and divides them into those that have a copy and the others.
func (s *step) downloadObjects(ctx context.Context, hashes []object.Hash) (available, lost []object.Hash, err error) {
	for batch := range slices.Chunk(sliceutil.RemoveDuplicates(hashes), maxBatchCount) {
		if err := s.local.Reader.Prefetch(ctx, batch); err != nil && !remote.IsUnavailable(err) {
			return nil, nil, err
		}
		for _, hash := range batch {
			if isStored, err := s.local.Store.Has(hash); err != nil {
				return nil, nil, err
			} else if isStored {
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
	reader := &nodeRecorder{Reader: s.local.Reader, children: map[object.Hash][]object.Hash{}}
	err = tree.VisitReadableLeaves(ctx, reader, root, baseRoot, func(_ []object.Hash, values []value.Ref) (err error) {
		for index := 0; err == nil && index < len(values); index++ {
			hashes, err = s.appendValueObjects(ctx, hashes, object.Reference{Hash: values[index].Hash, Kind: values[index].GetKind()})
		}
		return err
	})
	return append(reader.listRequestedNodes(root), hashes...), base, err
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

// appendValueObjects appends to hashes the object of a value and, if that is a readable chunk list, those of its chunks.
func (s *step) appendValueObjects(ctx context.Context, hashes []object.Hash, next object.Reference) ([]object.Hash, error) {
	hashes = append(hashes, next.Hash)
	if next.Kind == object.KindBlob {
		return hashes, nil
	}
	body, err := object.ReadBody(ctx, s.local.Reader, next.Hash, next.Kind)
	if remote.IsUnavailable(err) {
		return hashes, nil
	} else if err != nil {
		return nil, err
	}
	chunks, err := value.ListReferences(body)
	for index := 0; err == nil && index < len(chunks); index++ {
		hashes, err = s.appendValueObjects(ctx, hashes, chunks[index])
	}
	return hashes, err
}

// nodeRecorder is a reader of tree nodes that records the children of each requested node. An unreadable one has none.
type nodeRecorder struct {
	object.Reader
	mutex    sync.Mutex
	children map[object.Hash][]object.Hash
}

// Prefetch implements object.Reader. It leaves it to Read to report an unavailable node.
func (n *nodeRecorder) Prefetch(ctx context.Context, hashes []object.Hash) error {
	if err := n.Reader.Prefetch(ctx, hashes); !remote.IsUnavailable(err) {
		return err
	}
	return nil
}

// Read implements object.Reader.
func (n *nodeRecorder) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	var children []object.Hash
	kind, body, err := n.Reader.Read(ctx, hash)
	if err == nil {
		children, err = tree.ListChildNodes(body)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.children[hash] = children
	return kind, body, err
}

// listRequestedNodes returns the requested nodes of the tree at root, each before its children.
func (n *nodeRecorder) listRequestedNodes(root object.Hash) (nodes []object.Hash) {
	children, isRequested := n.children[root]
	if isRequested {
		nodes = append(nodes, root)
	}
	for _, child := range children {
		nodes = append(nodes, n.listRequestedNodes(child)...)
	}
	return nodes
}

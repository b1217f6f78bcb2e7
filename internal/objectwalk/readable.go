package objectwalk

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// ListReadableObjects returns the objects that the tree root adds to the tree base. It includes the unreadable tree nodes
// and chunk lists, without what they refer to.
func ListReadableObjects(ctx context.Context, reader object.Reader, root, base object.Hash) (hashes []object.Hash, err error) {
	recorder := &nodeRecorder{Reader: reader, children: map[object.Hash][]object.Hash{}}
	err = tree.VisitReadableLeaves(ctx, recorder, root, base, func(_ []object.Hash, values []value.Ref) (err error) {
		for index := 0; err == nil && index < len(values); index++ {
			hashes, err = AppendValueObjects(ctx, reader, hashes, object.Reference{Hash: values[index].Hash, Kind: values[index].GetKind()})
		}
		return err
	})
	return append(recorder.listRequestedNodes(root), hashes...), err
}

// AppendValueObjects appends to hashes the object of a value and, if that is a readable chunk list, those of its chunks.
func AppendValueObjects(ctx context.Context, reader object.Reader, hashes []object.Hash, next object.Reference) ([]object.Hash, error) {
	hashes = append(hashes, next.Hash)
	if next.Kind == object.KindBlob {
		return hashes, nil
	}
	body, err := object.ReadBody(ctx, reader, next.Hash, next.Kind)
	if failure.IsUnavailable(err) {
		return hashes, nil
	} else if err != nil {
		return nil, err
	}
	chunks, err := value.ListReferences(body)
	for index := 0; err == nil && index < len(chunks); index++ {
		hashes, err = AppendValueObjects(ctx, reader, hashes, chunks[index])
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
	if err := n.Reader.Prefetch(ctx, hashes); !failure.IsUnavailable(err) {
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

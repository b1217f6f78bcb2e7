package tree

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// ListReferences returns the nodes or the values that the node with body refers to.
func ListReferences(body []byte) ([]object.Reference, error) {
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	children, err := decodeNode(body, buffer)
	if err != nil {
		return nil, err
	}
	references := make([]object.Reference, len(children))
	for index := range children {
		references[index] = object.Reference{Hash: children[index].hash, Kind: object.KindNode}
		if children[index].level == entryLevel {
			references[index].Kind = children[index].getValue().GetKind()
		}
	}
	return references, nil
}

// Child is an entry of a leaf, or a subtree with the keys from Key to LastKey.
type Child struct {
	object.Reference
	// LastKey is empty for an entry, and Size is 0 for a subtree.
	Key, LastKey string
	Size         int64
}

// ReadChildren returns the children of the non-empty node hash.
func ReadChildren(ctx context.Context, reader object.Reader, hash object.Hash) (children []Child, _ error) {
	body, err := object.ReadBody(ctx, reader, hash, object.KindNode)
	if err != nil {
		return nil, err
	}
	items, err := decodeNode(body, &nodeBuffer{})
	for _, next := range items {
		child := Child{object.Reference{Hash: next.hash, Kind: object.KindNode}, string(next.first), string(next.last), next.size}
		if next.level == entryLevel {
			child.Kind, child.LastKey = next.getValue().GetKind(), ""
		}
		children = append(children, child)
	}
	return children, err
}

// A LeafVisitor receives values of a leaf, and the nodes from the root down to that leaf. It must not retain nodes.
type LeafVisitor func(nodes []object.Hash, values []value.Ref) error

// VisitReadableLeaves visits, in key order, the values of root that base may lack under the same key. It skips the
// subtrees of both that are missing or corrupt, so it suits the local store of a lazy clone.
func VisitReadableLeaves(ctx context.Context, reader object.Reader, root, base object.Hash, visit LeafVisitor) error {
	if root == EmptyRoot || root == base {
		return nil
	}
	roots, err := readRoots(ctx, reader, root)
	if err != nil {
		return ignoreCorruption(err)
	}
	task := &walkTask{subtree: roots[0]}
	if base != EmptyRoot {
		if task.bases, err = readRoots(ctx, reader, base); ignoreCorruption(err) != nil {
			return err
		}
	}
	return task.visitLeaves(ctx, reader, &NodeCache{}, nil, visit)
}

// visitLeaves is VisitReadableLeaves for the subtree of t, whose ancestors are nodes.
func (t *walkTask) visitLeaves(ctx context.Context, reader object.Reader, cache *NodeCache, nodes []object.Hash, visit LeafVisitor) error {
	tasks, err := t.expandTask(ctx, reader, cache)
	if errors.Is(err, failure.ErrCorrupt) && len(t.bases) > 0 {
		tasks, err = (&walkTask{subtree: t.subtree}).expandTask(ctx, reader, cache)
	}
	if err != nil {
		return ignoreCorruption(err)
	}
	for _, task := range tasks {
		if task.isComplete() {
			nodes = append(nodes, task.addedNode.hash)
			if task.addedNode.level == 0 {
				return visit(nodes, task.addedValues)
			}
		} else if err := task.visitLeaves(ctx, reader, cache, nodes, visit); err != nil {
			return err
		}
	}
	return nil
}

func ignoreCorruption(err error) error {
	return failure.Ignore(err, failure.ErrCorrupt)
}

package tree

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
)

// maxCachedSize bounds the bytes of a NodeCache, and itemSize is that of an item without its keys.
const maxCachedSize, itemSize = 24 << 20, 104

// NodeCache holds recently decoded nodes, whose items are read-only. It is safe for concurrent use, and its zero value is empty.
type NodeCache struct {
	nodes     sync.Map // nodeKey to []item
	byteCount atomic.Int64
}

// CachingReader is a reader for all of whose trees the functions of this package use one cache, unless that is nil.
type CachingReader interface{ GetNodeCache() *NodeCache }

// nodeKey has all that the items of a node depend on.
type nodeKey struct {
	hash         object.Hash
	hasSuccessor bool
}

func (c *NodeCache) readChildren(ctx context.Context, reader object.Reader, parent *item) ([]item, error) {
	key := nodeKey{parent.hash, parent.hasSuccessor}
	if cached, found := c.nodes.Load(key); found {
		children := cached.([]item)
		return children, checkChildren(parent, children)
	}
	var buffer nodeBuffer
	children, err := decodeChildren(ctx, reader, parent, &buffer)
	if err != nil {
		return nil, err
	}
	if size := c.byteCount.Add(int64(cap(buffer.items)*itemSize + cap(buffer.data))); size > maxCachedSize && c.byteCount.CompareAndSwap(size, 0) {
		c.nodes.Clear()
	}
	c.nodes.Store(key, children)
	return children, nil
}

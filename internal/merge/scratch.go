package merge

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// scratchLimit bounds the bytes that a scratch holds in memory. It is a variable so that tests can
// exceed it.
var scratchLimit int64 = 64 << 20

// scratch keeps written objects in memory, so that intermediate trees, conflicted merges and dry runs
// leave nothing in the store. Past limit it writes through, which leaves unreferenced objects at
// worst. It is safe for concurrent use.
type scratch struct {
	object.Memory
	store     object.Writer
	limit     int64
	byteCount atomic.Int64
	decoded   *tree.NodeCache

	mutex sync.Mutex
	// nodes has the held tree nodes, and the stored ones that may lead to a held one.
	nodes map[object.Hash]scratchNode
	// values lists the held blobs and chunk lists.
	values []object.Hash
}

type scratchNode struct {
	isHeld bool
	// children is set only for a stored node.
	children []object.Hash
}

func newScratch(store object.ReadWriter) *scratch {
	s := &scratch{Memory: object.Memory{Base: store}, store: store, limit: scratchLimit, nodes: map[object.Hash]scratchNode{}}
	if outer, isNested := store.(*scratch); isNested {
		s.decoded = outer.decoded
	}
	return s
}

// GetNodeCache implements tree.CachingReader.
func (s *scratch) GetNodeCache() *tree.NodeCache { return s.decoded }

// Write implements object.Writer.
func (s *scratch) Write(kind object.Kind, body []byte) (hash object.Hash, err error) {
	node := scratchNode{isHeld: s.byteCount.Add(int64(len(body))) <= s.limit}
	if node.isHeld {
		hash, err = s.Memory.Write(kind, body)
	} else if hash, err = s.store.Write(kind, body); err == nil && kind == object.KindNode {
		node.children, err = tree.ListChildNodes(body)
	}
	if err != nil || !node.isHeld && node.children == nil {
		return hash, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if kind != object.KindNode {
		s.values = append(s.values, hash)
		return hash, nil
	}
	// Only a held child needs the link, or one that leads to a held node.
	node.children = slices.DeleteFunc(node.children, func(child object.Hash) bool { _, found := s.nodes[child]; return !found })
	if node.isHeld || len(node.children) > 0 {
		node.children = slices.Clone(node.children)
		s.nodes[hash] = node
	}
	return hash, nil
}

// storeTree writes to the store the held nodes of the tree root, and every held value.
func (s *scratch) storeTree(ctx context.Context, root object.Hash) error {
	hashes := s.values
	for pending := []object.Hash{root}; len(pending) > 0; {
		hash := pending[len(pending)-1]
		node := s.nodes[hash]
		if node.isHeld {
			body, err := object.ReadBody(ctx, s, hash, object.KindNode)
			if err == nil {
				node.children, err = tree.ListChildNodes(body)
			}
			if err != nil {
				return err
			}
			hashes = append(hashes, hash)
		}
		pending = append(pending[:len(pending)-1], node.children...)
	}
	return runConcurrently(ctx, len(hashes), func(ctx context.Context, index int) error {
		kind, body, err := s.Read(ctx, hashes[index])
		if err == nil {
			_, err = s.store.Write(kind, body)
		}
		return err
	})
}

// runConcurrently calls run with each index below count, on all cores, and returns the first error.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	return runOnWorkers(ctx, runtime.GOMAXPROCS(0), count, run)
}

// runReads is runConcurrently for calls that, in a lazy clone, mostly wait for downloads.
func (m *merger) runReads(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	const maxDownloadCount = 64
	if m.options.IsLazy {
		return runOnWorkers(ctx, maxDownloadCount, count, run)
	}
	return runConcurrently(ctx, count, run)
}

func runOnWorkers(ctx context.Context, workerCount, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, workerCount) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count && ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				if err := run(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

package merge

import (
	"context"
	"runtime"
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
// leave nothing in the store. Past scratchLimit it writes through, which leaves unreferenced objects
// at worst. It is safe for concurrent use.
type scratch struct {
	object.Memory
	store     object.Writer
	byteCount atomic.Int64

	mutex sync.Mutex
	held  map[object.Hash]struct{}
}

func newScratch(store object.ReadWriter) *scratch {
	return &scratch{Memory: object.Memory{Base: store}, store: store, held: map[object.Hash]struct{}{}}
}

// Write implements object.Writer.
func (s *scratch) Write(kind object.Kind, body []byte) (object.Hash, error) {
	if s.byteCount.Add(int64(len(body))) > scratchLimit {
		return s.store.Write(kind, body)
	}
	hash, err := s.Memory.Write(kind, body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held[hash] = struct{}{}
	return hash, err
}

// storeAll writes every held object to the store.
func (s *scratch) storeAll(ctx context.Context) error {
	hashes := make([]object.Hash, 0, len(s.held))
	for hash := range s.held {
		hashes = append(hashes, hash)
	}
	return s.storeObjects(ctx, hashes)
}

// storeReachable writes the held objects that are reachable from root. bases are stored trees.
func (s *scratch) storeReachable(ctx context.Context, root object.Hash, bases []object.Hash) error {
	var hashes []object.Hash
	err := tree.WalkAdded(ctx, s, root, bases, func(hash object.Hash, _ object.Kind) error {
		if _, isHeld := s.held[hash]; isHeld {
			hashes = append(hashes, hash)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.storeObjects(ctx, hashes)
}

func (s *scratch) storeObjects(ctx context.Context, hashes []object.Hash) error {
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
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, runtime.GOMAXPROCS(0)) {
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

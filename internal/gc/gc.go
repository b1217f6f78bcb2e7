// Package gc frees the space of a local repository.
//
// An object is garbage if no root leads to it. It is evictable if a saved commit leads to it, and nothing that works offline
// needs it. An evictable object is removed only after every server has returned it, and only from a lazy clone.
//
// The servers are read without a lock. The objects are then classified again while no other command can write, and are removed in
// one durable step.
package gc

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/vfs"
)

const (
	// lockName serializes the collections of one repository.
	lockName = "gc"
	// pinPollInterval paces the wait for the commands that pin objects.
	pinPollInterval = 50 * time.Millisecond
	// A batch of a read-back is held in memory. It ends at one of these limits.
	maxBatchCount, maxBatchSize = 512, 2 << 20
)

// Roots is what a repository refers to, other than through its refs and its staged state.
type Roots struct {
	// Commits have been seen on a remote, or sent to one. They may be absent.
	Commits []object.Hash
	// Dropped are commits that a reset has found to be on no server. Another root may lead to them again.
	Dropped []object.Hash
	// Baseline is the root of the baseline.Index.
	Baseline object.Hash
	// SavedHeads has, for each remote, the heads that are saved there. URLs are the servers of all remotes.
	SavedHeads [][]object.Hash
	URLs       []string
	// DeferredAncestors is that of backend.SavedState. It leads from a head to the commits below a deferred history.
	DeferredAncestors map[object.Hash]object.Hash
	// HasCorruption is set if the clone has read corrupt bytes on a server, and so may have the last copy of any commit.
	HasCorruption bool
}

// Collector is a repository, with the functions that need its remotes.
type Collector struct {
	*repo.Repository
	// ReadRoots fails if a server is known to have lost data.
	ReadRoots func(context.Context) (Roots, error)
	// LockRemotes waits for every transfer, and excludes further ones.
	LockRemotes func(context.Context) (unlock func(), _ error)
	// ListUnreadable returns the objects of batches of which some server has no intact copy. It fails unless each is in service.
	ListUnreadable func(ctx context.Context, batches [][]object.Hash) ([]object.Hash, error)
	// ConvertToLazy durably makes the repository a lazy clone.
	ConvertToLazy func(context.Context) error
}

// Options has the fields of bkv.GCOptions, which documents them.
type Options struct {
	MaxSize int64
	DryRun  bool
}

// Result has the fields of bkv.GCResult, which documents them.
type Result struct {
	FreedBytes       int64
	Size             int64
	UnreachableCount int64
	EvictedCount     int64
}

// Run implements bkv.Repository.CollectGarbage.
func (c Collector) Run(ctx context.Context, options Options) (result Result, err error) {
	if options.MaxSize < 0 {
		return result, failure.Errorf(failure.ErrInvalid, "MaxSize is %d; it must not be negative", options.MaxSize)
	}
	maxSize := cmp.Or(options.MaxSize, math.MaxInt64)
	if !options.DryRun {
		unlock, err := c.AcquireLock(ctx, lockName)
		if err != nil {
			return result, err
		}
		defer unlock()
		if err := c.Store.Flush(); err != nil { // a lazy clone may have downloaded objects
			return result, err
		}
	}
	initialSize := c.Store.Files.MeasureSize()
	isOverLimit := initialSize > maxSize
	var verified verifiedSet
	var serverErr error
	if isOverLimit || options.DryRun {
		marked, err := c.markObjects(ctx, isOverLimit, false)
		if err != nil {
			return result, err
		}
		batches := marked.selectEvicted(c.Store.Files.MeasureOverhead(), maxSize)
		if options.DryRun {
			if len(batches) > 0 {
				_, serverErr = c.ListUnreadable(ctx, nil)
			}
			result = marked.summarize(serverErr == nil)
			result.Size = min(result.Size+c.Store.Files.MeasureOverhead(), initialSize)
			result.FreedBytes = initialSize - result.Size
			return result, serverErr
		}
		verified, serverErr = c.verifyBatches(ctx, batches, marked.roots.URLs)
	}
	if result, err = c.removeObjects(ctx, isOverLimit, verified); err != nil {
		return Result{}, err
	}
	sizeBefore := c.Store.Files.MeasureSize()
	err = c.Store.CompactPacks(ctx, options.MaxSize)
	result.Size = c.Store.Files.MeasureSize()
	result.FreedBytes = max(max(initialSize, sizeBefore)-result.Size, 0)
	return result, cmp.Or(err, serverErr)
}

// verifiedSet has the objects that each of urls has returned, in hash order.
type verifiedSet struct {
	hashes []object.Hash
	urls   []string
	// isPartial is set if a server lacks other objects.
	isPartial bool
}

func (c Collector) verifyBatches(ctx context.Context, batches [][]object.Hash, urls []string) (verifiedSet, error) {
	if len(batches) == 0 {
		return verifiedSet{}, nil
	}
	unreadable, err := c.ListUnreadable(ctx, batches)
	if err != nil {
		return verifiedSet{}, err
	}
	hashes := slices.Concat(batches...)
	slices.SortFunc(hashes, object.Hash.Compare)
	slices.SortFunc(unreadable, object.Hash.Compare)
	hashes = slices.DeleteFunc(hashes, func(hash object.Hash) bool { return containsHash(unreadable, hash) })
	if len(unreadable) > 0 {
		err = failure.Errorf(failure.ErrCorrupt, "a server has no intact copy of %d saved objects, such as %s, so this clone keeps them; "+
			"run `bkv repair` here", len(unreadable), unreadable[0])
	}
	return verifiedSet{hashes, urls, len(unreadable) > 0}, err
}

func containsHash(sorted []object.Hash, hash object.Hash) bool {
	_, found := slices.BinarySearchFunc(sorted, hash, object.Hash.Compare)
	return found
}

// removeObjects removes the garbage, and those of verified that are still evictable.
func (c Collector) removeObjects(ctx context.Context, isOverLimit bool, verified verifiedSet) (Result, error) {
	unlock, err := c.lockWriters(ctx)
	if err != nil {
		return Result{}, err
	}
	defer unlock()
	marked, err := c.markObjects(ctx, isOverLimit, true)
	if err != nil {
		return Result{}, err
	}
	if slices.Equal(marked.roots.URLs, verified.urls) && (!verified.isPartial || !marked.roots.HasCorruption) {
		marked.visitEvictable(func(entry store.InventoryEntry) bool { return containsHash(verified.hashes, entry.Hash) })
	}
	result := marked.summarize(true)
	if result.EvictedCount > 0 && !c.Objects.IsLazy() {
		err = c.ConvertToLazy(ctx)
	}
	// The graph implies that a commit is stored.
	if err == nil && slices.ContainsFunc(marked.inventory, func(entry store.InventoryEntry) bool { return isRemoved(entry) && c.Graph.Contains(entry.Hash) }) {
		err = c.Graph.Discard(ctx)
		defer c.Objects.IndexRefs(ctx)
	}
	if err == nil && result.UnreachableCount+result.EvictedCount > 0 {
		err = c.Store.RemoveObjects(ctx, marked.inventory, isRemoved)
	}
	return result, err
}

// lockWriters returns once no other command can come to depend on an object. A command that has a pin may wait for the other locks,
// so it releases those while there is one.
func (c Collector) lockWriters(ctx context.Context) (unlock func(), _ error) {
	for {
		var unlocks []func()
		unlock = func() {
			for _, release := range slices.Backward(unlocks) {
				release()
			}
		}
		lockHead := func(ctx context.Context) (func(), error) { return c.AcquireLock(ctx, repo.WriteLock) }
		var err error
		for _, acquire := range []func(context.Context) (func(), error){c.LockRemotes, lockHead, c.Store.ExcludePins} {
			var release func()
			if release, err = acquire(ctx); err != nil {
				break
			}
			unlocks = append(unlocks, release)
		}
		if err == nil {
			return unlock, nil
		}
		if unlock(); errors.Is(err, vfs.ErrLocked) {
			err = reliable.Sleep(ctx, pinPollInterval)
		}
		if err != nil {
			return nil, err
		}
	}
}

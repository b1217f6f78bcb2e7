package objectwalk

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// batchSize is the number of objects whose presence is checked at once.
const batchSize = 4096

// maxParallelBatchCount bounds the batches of one commit that are checked at once.
const maxParallelBatchCount = 8

// ListAbsent returns the distinct hashes that cache lacks, in their order.
func ListAbsent(cache interface {
	Has(object.Hash) (bool, error)
}, hashes []object.Hash) (absent []object.Hash, err error) {
	var seen map[object.Hash]bool
	for _, hash := range hashes {
		if found, err := cache.Has(hash); err != nil {
			return nil, err
		} else if !found && !seen[hash] {
			if seen == nil {
				seen = map[object.Hash]bool{}
			}
			seen[hash], absent = true, append(absent, hash)
		}
	}
	return absent, nil
}

// DownloadCommit prefetches the objects that commit adds to its parents.
func DownloadCommit(ctx context.Context, reader object.Reader, commit object.Hash) error {
	return DownloadWalked(ctx, reader, func(ctx context.Context, visit Visitor) error {
		return WalkCommit(ctx, reader, commit, visit)
	})
}

// DownloadWalked prefetches the objects that walk visits, in concurrent batches.
func DownloadWalked(ctx context.Context, reader object.Reader, walk func(context.Context, Visitor) error) error {
	var batch []object.Hash
	fullBatches, batchContext := errgroup.WithContext(ctx)
	fullBatches.SetLimit(maxParallelBatchCount)
	err := walk(batchContext, func(hash object.Hash, _ object.Kind) error {
		batch = append(batch, hash)
		if len(batch) == batchSize {
			full := batch
			batch = nil
			fullBatches.Go(func() error { return reader.Prefetch(batchContext, full) })
		}
		return nil
	})
	if err == nil {
		err = reader.Prefetch(batchContext, batch)
	}
	return cmp.Or(fullBatches.Wait(), err)
}

// DownloadRemaining is DownloadCommit, and skips the objects in losses that have no copy. reader must add to losses
// when it fails.
func DownloadRemaining(ctx context.Context, reader object.Reader, losses *loss.Set, commit object.Hash) error {
	decoded, err := object.ReadCommit(ctx, reader, commit)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(decoded.Parents, losses.IsGap) { // the clone may have a gap's commit, but not its objects
		if err := DownloadCommit(ctx, reader, commit); !failure.IsUnavailable(err) || losses.IsEmpty() {
			return err
		}
	}
	baseRoot := tree.EmptyRoot
	if bases, _ := losses.SkipGaps(decoded.Parents); len(bases) > 0 {
		base, err := object.ReadCommit(ctx, reader, bases[0])
		if err != nil {
			return err
		}
		baseRoot = base.Tree
	}
	hashes, err := ListReadableObjects(ctx, reader, decoded.Tree, baseRoot)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(hashes, batchSize) {
		err := reader.Prefetch(ctx, batch)
		if failure.IsUnavailable(err) {
			err = reader.Prefetch(ctx, losses.SelectUnaccepted(batch))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package lazy

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// downloadBatchSize is the number of values that are downloaded at once.
const downloadBatchSize = 8192

// maxParallelCommitCount bounds the commits whose objects are downloaded at once.
const maxParallelCommitCount = 32

// DownloadPrefix downloads the objects that reading or changing the keys with prefix needs.
func (s *Store) DownloadPrefix(ctx context.Context, root object.Hash, prefix string) error {
	entries := tree.Scan(ctx, s, root, []byte(prefix))
	for batch, err := range pipeline.Group(entries, downloadBatchSize, pipeline.CountOne) {
		if err != nil {
			return err
		}
		if err := tree.PrefetchValues(ctx, s, batch); err != nil {
			return err
		}
		for _, entry := range batch {
			if entry.Value.Size > value.MaxBlobSize { // reading it downloads its chunks
				if err := value.Copy(ctx, io.Discard, s, entry.Value); err != nil {
					return err
				}
			}
		}
	}
	return tree.ReadNeighbors(ctx, s, root, prefix)
}

// RequireAddedObjects fails unless a lazy clone, or one with accepted losses, has or can download the
// objects that each of commits adds to its parents.
func (s *Store) RequireAddedObjects(ctx context.Context, commits []object.Hash) error {
	return s.downloadAddedObjects(ctx, commits)
}

// downloadAddedObjects downloads the objects that each of commits adds to its parents.
func (s *Store) downloadAddedObjects(ctx context.Context, commits []object.Hash) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommitCount)
	for index, commit := range commits {
		if index%commitBatchSize == 0 && len(commits)-index > maxParallelCommitCount {
			s.prefetchAddedObjects(ctx, commits[index:min(index+commitBatchSize, len(commits))])
		}
		group.Go(func() error {
			return s.downloadWalked(ctx, func(ctx context.Context, visit objectwalk.Visitor) error {
				return objectwalk.WalkCommit(ctx, s, commit, visit)
			})
		})
	}
	return group.Wait()
}

// downloadWalked downloads the objects that walk visits.
func (s *Store) downloadWalked(ctx context.Context, walk func(context.Context, objectwalk.Visitor) error) error {
	if err := objectwalk.DownloadWalked(ctx, s, walk); err != nil {
		return fmt.Errorf("download the unsaved commits that this lazy clone would build on: %w", err)
	}
	return nil
}

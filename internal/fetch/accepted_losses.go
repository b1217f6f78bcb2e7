package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tree"
)

// readLosses adds the accepted losses of sources to d.losses. It fails only if none of sources has supplied them.
func (d *Downloader) readLosses(ctx context.Context, sources []*source) (err error) {
	hasSucceeded := false
	for _, next := range sources {
		err = d.session.RunMonitored(ctx, next.Member, func(ctx context.Context, m *mirror.Member) error {
			entries, size, err := m.ReadLosses(ctx, next.lossListSize.Load())
			if err == nil {
				err = d.losses.Add(entries...)
			}
			if err == nil {
				next.lossListSize.Store(size)
			}
			return err
		})
		hasSucceeded = hasSucceeded || err == nil
	}
	if hasSucceeded {
		return nil
	}
	return err
}

// newGraph returns an empty graph that reads from d.
func (d *Downloader) newGraph() *graph.Graph { return graph.New(d).WithLosses(d.losses) }

func newAcceptedLossError(hash object.Hash) error {
	return failure.Errorf(failure.ErrCorrupt, "%w: its loss has been accepted; `bkv repair` in a clone that has it restores it",
		object.NewMissingError(hash))
}

// DownloadRemaining is DownloadCommit, and skips the objects in losses that have no copy. reader must add to losses
// when it fails.
func DownloadRemaining(ctx context.Context, reader object.Reader, losses *loss.Set, commit object.Hash) error {
	decoded, err := object.ReadCommit(ctx, reader, commit)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(decoded.Parents, losses.IsGap) { // the clone may have a gap's commit, but not its objects
		if err := DownloadCommit(ctx, reader, commit); !remote.IsUnavailable(err) || losses.IsEmpty() {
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
	for batch := range slices.Chunk(hashes, closureBatchSize) {
		err := reader.Prefetch(ctx, batch)
		if remote.IsUnavailable(err) {
			err = reader.Prefetch(ctx, losses.SelectUnaccepted(batch))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

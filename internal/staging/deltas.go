package staging

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// WriteCommitDeltas is WriteDeltas for the changes from the tree parentRoot to root.
func WriteCommitDeltas(ctx context.Context, local *store.Store, parentRoot, root object.Hash) error {
	if parentRoot == tree.EmptyRoot {
		return nil
	}
	return WriteDeltas(ctx, local, tree.Diff(ctx, local, parentRoot, root, nil))
}

// WriteDeltas stores delta records for the new values of changes against the old ones, so that a push need not encode
// them. Deltas are optional, so it skips whatever local lacks or cannot read. It returns only a write error, or that of ctx.
func WriteDeltas(ctx context.Context, local *store.Store, changes iter.Seq2[tree.Change, error]) error {
	pairs := func(yield func([]value.BlobPair, error) bool) {
		for change, err := range changes {
			if err != nil || min(change.Old.Size, change.New.Size) < pack.MinDeltaTargetSize {
				continue
			}
			if pairs, err := value.PairBlobs(ctx, local, change.Old, change.New); err == nil && !yield(pairs, nil) {
				return
			}
		}
	}
	groups := pipeline.Group(pipeline.Flatten(pairs), value.MaxBlobSize, func(pair value.BlobPair) int64 { return pair.New.Size })
	return pipeline.ForEach(ctx, groups, func(ctx context.Context, group []value.BlobPair) error {
		for _, pair := range group {
			if record := encodeDelta(ctx, local, pair); record != nil {
				if err := local.WriteRecord(pair.New.Hash, record); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// encodeDelta returns the result of pack.EncodeDelta, or nil if a blob of pair cannot be read.
func encodeDelta(ctx context.Context, local *store.Store, pair value.BlobPair) []byte {
	target, base := pack.Blob{Hash: pair.New.Hash}, pack.Blob{Hash: pair.Old.Hash}
	standaloneSize, err := local.GetRecordSize(target.Hash)
	if err != nil || standaloneSize < pack.MinDeltaTargetSize {
		return nil
	}
	for _, blob := range []*pack.Blob{&base, &target} {
		if blob.Body, err = object.ReadBody(ctx, local, blob.Hash, object.KindBlob); err != nil {
			return nil
		}
	}
	return pack.EncodeDelta(target, base, local.ReadDelta(base.Hash), standaloneSize)
}

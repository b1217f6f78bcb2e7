package objectcache

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxDownloadCount bounds the downloads of one Prefetch before it searches all copies. The first gets the objects, and the
// second the chains of those that are deltas. More are needed only if the hints of a delta are incomplete.
const maxDownloadCount = 4

// Prefetch implements object.Reader. It fails unless every object is in the cache afterwards, as a standalone record.
func (r Reader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	var downloadErr error
	for downloadCount := 0; ; downloadCount++ {
		missing, err := objectwalk.ListAbsent(r.Cache, hashes)
		if err != nil || len(missing) == 0 {
			return err
		}
		unexpanded, needed, err := r.expandDeltas(ctx, missing)
		if err != nil {
			return err
		}
		if len(needed) > 0 && downloadErr == nil && downloadCount < maxDownloadCount {
			hashes, downloadErr = missing, r.Source.DownloadRecords(ctx, needed)
			continue
		}
		searchErr := r.searchAllCopies(ctx, unexpanded)
		if missing, err = objectwalk.ListAbsent(r.Cache, missing); err != nil || len(missing) == 0 {
			return err
		}
		if len(r.Losses.SelectUnaccepted(missing)) == 0 && ctx.Err() == nil {
			return NewAcceptedLossError(missing[0])
		}
		return cmp.Or(searchErr, downloadErr, newUndecodableError(missing[0]))
	}
}

// expandDeltas stores those of missing that the cached deltas decode to. It returns the others that have a cached delta,
// and the hashes whose records are to be downloaded next.
func (r Reader) expandDeltas(ctx context.Context, missing []object.Hash) (unexpanded, needed []object.Hash, err error) {
	var targets []object.Hash
	for _, hash := range missing {
		if r.Cache.ReadDelta(hash) == nil {
			needed = append(needed, hash)
		} else {
			targets = append(targets, hash)
		}
	}
	if len(targets) == 0 {
		return nil, needed, nil
	}
	for bases, err := range pipeline.Map(ctx, pipeline.IterateSlice(targets), r.expandChain) {
		if err != nil {
			return nil, nil, err
		}
		needed = append(needed, bases...)
	}
	unexpanded, err = objectwalk.ListAbsent(r.Cache, targets)
	return unexpanded, sliceutil.RemoveDuplicates(needed), err
}

// expandChain follows the cached deltas from target to a cached blob, and stores target. If the chain ends before that, it
// returns the rest of it. If the chain is wrong, cyclic or too long, it does neither.
func (r Reader) expandChain(ctx context.Context, target object.Hash) (needed []object.Hash, err error) {
	var chain []pack.Delta
	for next := target; len(chain) < maxDownloadCount*pack.MaxDeltaDepth; {
		delta, err := pack.DecodeDelta(r.Cache.ReadDelta(next))
		if err != nil {
			return needed, nil //nolint:nilerr // The cache has no delta for next.
		}
		chain, next = append(chain, delta), delta.Base
		if base, err := object.ReadBody(ctx, r.Cache, next, object.KindBlob); err == nil {
			_, err := r.storeTarget(base, chain...)
			return nil, err
		}
		needed = slices.Concat([]object.Hash{next}, delta.EarlierBases)
	}
	return nil, nil
}

// storeTarget stores the result of pack.ApplyDeltas, unless that fails.
func (r Reader) storeTarget(base []byte, chain ...pack.Delta) (isStored bool, err error) {
	body, err := pack.ApplyDeltas(base, chain...)
	if err != nil {
		return false, nil //nolint:nilerr // Another copy of the object may be right.
	}
	if overlay, holdsBodies := r.Cache.(*Overlay); holdsBodies {
		_, err = overlay.Write(object.KindBlob, body)
		return true, err
	}
	// A columnar record would be shorter, but encoding it would take most of the CPU time of a download.
	return true, r.Cache.WriteRecord(chain[0].Target, pack.AppendPlainRecord(nil, object.KindBlob, body))
}

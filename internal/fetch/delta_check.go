package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// checkBatchCount is the number of deltas whose bases, with their chains, usually fit in the memory of an Overlay.
const checkBatchCount = 96

// DeltaChecker decodes a server's deltas, since a delta can pass its checksum and still not give its target.
type DeltaChecker struct {
	downloader Downloader
	local      remote.Store
	// OnLostBase is called concurrently with the target of each delta whose base has no intact copy.
	OnLostBase func(target object.Hash)
}

// NewDeltaChecker returns a DeltaChecker that takes bases from local, to which it never writes, or from either server.
func NewDeltaChecker(session *mirror.Session, local remote.Store) *DeltaChecker {
	checker := &DeltaChecker{*NewQuietDownloader(session, nil), local, func(object.Hash) {}}
	for _, next := range checker.downloader.sources {
		next.finder = download.NewUncountedFinder(next.Server)
	}
	return checker
}

// FindWrongDeltas reports, for each of deltas, whether it fails to decode to its target. One whose base has no
// intact copy counts only if c.local has the target, from which a repair can then replace it.
func (c *DeltaChecker) FindWrongDeltas(ctx context.Context, deltas []pack.Delta) (isWrong []bool, err error) {
	for batch := range slices.Chunk(deltas, checkBatchCount) {
		results, err := c.checkBatch(ctx, batch)
		if err != nil {
			return nil, err
		}
		isWrong = append(isWrong, results...)
	}
	return isWrong, nil
}

// checkBatch is FindWrongDeltas with one Overlay.
func (c *DeltaChecker) checkBatch(ctx context.Context, batch []pack.Delta) (isWrong []bool, err error) {
	overlay := NewOverlay(c.local)
	defer overlay.Close()
	downloader := c.downloader
	downloader.cache = overlay
	var bases []object.Hash
	for _, delta := range batch {
		bases = append(bases, delta.Base)
	}
	if err := downloader.Prefetch(ctx, bases); err != nil && !remote.IsUnavailable(err) {
		return nil, err
	}
	checkDelta := func(ctx context.Context, delta pack.Delta) (isWrong bool, _ error) {
		base, err := object.ReadBody(ctx, downloader.cache, delta.Base, object.KindBlob)
		if err != nil {
			c.OnLostBase(delta.Target)
			return c.local.Has(delta.Target)
		}
		_, err = pack.ApplyDeltas(base, delta)
		return err != nil, nil
	}
	for result, err := range pipeline.Map(ctx, pipeline.IterateSlice(batch), checkDelta) {
		if err != nil {
			return nil, err
		}
		isWrong = append(isWrong, result)
	}
	return isWrong, nil
}

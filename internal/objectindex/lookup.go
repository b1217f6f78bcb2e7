package objectindex

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
)

// Lookup returns, for each of hashes, every location committed up to cursor, which is an earlier
// result of GetCursor. It may add later locations, and those of other objects whose hashes have the
// same first 8 bytes. It takes two rounds of reads if the manifest is current, and writes nothing.
//
// With an *IncompleteError, the locations that could be read are returned too.
func (x *Index) Lookup(ctx context.Context, cursor Cursor, hashes []object.Hash) ([][]Location, error) {
	return x.lookUp(ctx, &lookupBatch{endOffset: cursor.Offset, hashes: hashes})
}

// LookupAny is Lookup, but makes no request for a hash once a run in memory has a location for it.
func (x *Index) LookupAny(ctx context.Context, cursor Cursor, hashes []object.Hash) ([][]Location, error) {
	return x.lookUp(ctx, &lookupBatch{endOffset: cursor.Offset, hashes: hashes, isAnyEnough: true})
}

func (x *Index) lookUp(ctx context.Context, batch *lookupBatch) ([][]Location, error) {
	batch.index, batch.matches = x, make([][]byte, len(batch.hashes))
	for i := range batch.hashes {
		batch.pending = append(batch.pending, i)
	}
	current := x.view.Load()
	gap, hasUnusableRun, err := batch.search(ctx, current)
	for attempt := 0; err == nil && !gap.isEmpty() && attempt < maxAttempts; attempt++ {
		if attempt > 1 && !hasUnusableRun {
			break // a scan has confirmed the gap
		}
		if current, err = x.refresh(ctx, current, attempt); err == nil {
			gap, hasUnusableRun, err = batch.search(ctx, current)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("search the object index: %w", err)
	}
	locations := make([][]Location, len(batch.hashes))
	for i, entries := range batch.matches {
		locations[i] = decodeLocations(entries)
	}
	if !gap.isEmpty() {
		return locations, &IncompleteError{gap}
	}
	return locations, nil
}

type lookupBatch struct {
	index       *Index
	isAnyEnough bool
	endOffset   int64
	hashes      []object.Hash
	matches     [][]byte // the entries found so far for each hash
	pending     []int    // indexes of the hashes whose matches may be incomplete
}

func (b *lookupBatch) getPartition(current *view, hashIndex int) partition {
	return current.selectPartitions(bucket.NewRegion(bucket.GetKeyPrefix(b.hashes[hashIndex][:]), 64))[0]
}

// search reads the pending hashes from current, and returns the gap for those that remain pending.
func (b *lookupBatch) search(ctx context.Context, current *view) (gap Gap, hasUnusableRun bool, err error) {
	var runs []*run
	hashIndexes := map[*run][]int{}
	for _, i := range b.pending {
		for _, r := range b.getPartition(current, i).runs {
			if hashIndexes[r] == nil {
				runs = append(runs, r)
			}
			hashIndexes[r] = append(hashIndexes[r], i)
		}
	}
	// The runs in memory come first, then those that are now worth reading whole, then the others.
	isUnusable := map[*run]bool{}
	for stageIndex, weight := range []int{0, 1, 0} {
		var stage []*run
		readers := map[*run]*bucket.RangeReader{}
		for _, r := range runs {
			if cached := b.index.cache.reserve(r, weight*len(hashIndexes[r]), len(b.hashes), b.index.getRequestCost()); cached != nil {
				stage, readers[r] = append(stage, r), b.index.newCachedReader(r, cached)
			} else if stageIndex == 2 {
				stage, readers[r] = append(stage, r), b.index.newReader(r, b.index.getRequestCost())
			}
		}
		if err := b.searchRuns(ctx, stage, readers, hashIndexes, isUnusable); err != nil {
			return Gap{}, false, err
		}
		runs = slices.DeleteFunc(runs, func(r *run) bool {
			hashIndexes[r] = slices.DeleteFunc(hashIndexes[r], b.isSatisfied)
			return readers[r] != nil || len(hashIndexes[r]) == 0
		})
	}
	b.pending = slices.DeleteFunc(b.pending, b.isSatisfied)
	b.pending = slices.DeleteFunc(b.pending, func(i int) bool {
		searched := slices.DeleteFunc(slices.Clone(b.getPartition(current, i).runs), func(r *run) bool { return isUnusable[r] })
		missing := joinGaps(findGaps(searched, b.endOffset))
		gap = gap.join(missing)
		return missing.isEmpty()
	})
	return gap, len(isUnusable) > 0, nil
}

func (b *lookupBatch) isSatisfied(hashIndex int) bool {
	return b.isAnyEnough && len(b.matches[hashIndex]) > 0
}

// searchRuns searches each of runs for its hashIndexes, and records it in isUnusable if that fails.
func (b *lookupBatch) searchRuns(ctx context.Context, runs []*run, readers map[*run]*bucket.RangeReader, hashIndexes map[*run][]int, isUnusable map[*run]bool) error {
	results, err := mapConcurrently(ctx, maxConcurrentRequests, runs, func(ctx context.Context, r *run) ([][]byte, error) {
		var keys [][]byte
		for _, i := range hashIndexes[r] {
			keys = append(keys, b.hashes[i][:keySize])
		}
		matches, err := readers[r].Search(ctx, keys)
		if err = b.index.classifyError(r, err); errors.Is(err, errUnusableRun) {
			b.index.cache.discard(r)
			return nil, nil
		}
		return matches, err
	})
	if err != nil {
		return err
	}
	for position, r := range runs {
		if results[position] == nil {
			isUnusable[r] = true
		}
		for keyIndex, entries := range results[position] {
			if i := hashIndexes[r][keyIndex]; len(entries) > 0 {
				b.matches[i] = mergeEntries(b.matches[i], entries)
			}
		}
	}
	return nil
}

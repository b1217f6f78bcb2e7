package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
)

// sharedValue is computed by its first user, while the others wait. A failure is not kept.
type sharedValue[T any] struct {
	slot  chan struct{}
	value *T
	// lastFailure is the error of the last computation that failed while its context was live.
	lastFailure atomic.Pointer[error]
}

func newSharedValue[T any]() *sharedValue[T] { return &sharedValue[T]{slot: make(chan struct{}, 1)} }

// get returns the cached value. It calls compute first if there is none, or if the cached one is outdated.
// The callers that wait for a computation share its failure, so that they do not each wait for a timeout in turn.
func (v *sharedValue[T]) get(ctx context.Context, outdated *T, compute func() (T, error)) (*T, error) {
	earlierFailure := v.lastFailure.Load()
	select {
	case v.slot <- struct{}{}:
		defer func() { <-v.slot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if v.value == nil || v.value == outdated {
		if lastFailure := v.lastFailure.Load(); lastFailure != earlierFailure {
			return nil, *lastFailure
		}
		value, err := compute()
		if err != nil {
			if ctx.Err() == nil {
				v.lastFailure.Store(&err)
			}
			return nil, err
		}
		v.value = &value
	}
	return v.value, nil
}

// catalog is the object index, with the uncovered slices: those whose entries follow its cursor.
type catalog struct {
	server    *remote.Server
	index     *objectindex.Index
	cursor    objectindex.Cursor
	uncovered *sharedValue[[]lengthlog.Slice]
}

// getCatalog returns the cached catalog, or reads a new one if there is none or the cached one is outdated. If outdated
// is nil, it does not check the index's cursor against the length record. That saves a round trip, and a wrong index
// can only make an object seem absent.
func (f *Finder) getCatalog(ctx context.Context, outdated *catalog) (*catalog, error) {
	return f.catalog.get(ctx, outdated, func() (current catalog, err error) {
		current = catalog{server: f.server, uncovered: newSharedValue[[]lengthlog.Slice]()}
		verify := newCursorCheck(f.server)
		if outdated == nil {
			verify = func(context.Context, objectindex.Cursor) (bool, error) { return true, nil }
		}
		if current.index, err = objectindex.Open(ctx, immutableReader{f.server.Client}, objectindex.Directory, verify); err == nil {
			current.cursor = current.index.GetCursor()
		}
		return current, err
	})
}

// listUncovered returns the slices after the cursor, newest first.
func (c *catalog) listUncovered(ctx context.Context) ([]lengthlog.Slice, error) {
	uncovered, err := c.uncovered.get(ctx, nil, func() ([]lengthlog.Slice, error) { return listNamedSlices(ctx, c.server, c.cursor, -1) })
	if err != nil {
		return nil, err
	}
	return *uncovered, nil
}

// locate looks up hashes in the index and in the newest uncovered slices. gap is the interval of the length record that
// the index lacks, if any. Without isExhaustive, it may return only one location for each hash. onFound, if not nil,
// receives locations as soon as they are found.
func (c *catalog) locate(ctx context.Context, finder *Finder, hashes []object.Hash, isExhaustive bool,
	onFound func([]object.Hash, [][]objectindex.Location),
) (locations [][]objectindex.Location, gap *objectindex.IncompleteError, err error) {
	var group errgroup.Group
	group.Go(func() error {
		uncovered, err := c.listUncovered(ctx)
		if err == nil {
			locations, err = finder.searchTables(ctx, finder.listFirstCandidates(uncovered), hashes)
		}
		if err == nil && onFound != nil {
			onFound(hashes, locations)
		}
		return err
	})
	var indexed [][]objectindex.Location
	if isExhaustive {
		indexed, err = c.index.Lookup(ctx, c.cursor, hashes)
	} else {
		indexed, err = c.index.LookupAny(ctx, c.cursor, hashes, onFound)
	}
	if errors.As(err, &gap) {
		err = nil
	}
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, nil, err
	}
	for index := range indexed {
		locations[index] = slices.Concat(locations[index], indexed[index])
	}
	return locations, gap, nil
}

// listUnsearched returns the slices that locate has not searched. gap is the result of that call.
func (c *catalog) listUnsearched(ctx context.Context, gap *objectindex.IncompleteError) ([]lengthlog.Slice, error) {
	uncovered, err := c.listUncovered(ctx)
	older := uncovered[min(len(uncovered), sliceBatchSize):]
	if err != nil || gap == nil {
		return older, err
	}
	inGap, err := listNamedSlices(ctx, c.server, gap.From, gap.EndOffset)
	return slices.Concat(older, inGap), err
}

// ReadCatalog prefetches the catalog. It ignores errors, since the first download then repeats the reads.
func (f *Finder) ReadCatalog(ctx context.Context) {
	if current, err := f.getCatalog(ctx, nil); err == nil {
		_, _ = current.listUncovered(ctx)
	}
}

// AddSlices makes later downloads also search added, which may be newer than the catalog. It prefetches their tables,
// and ignores errors as ReadCatalog does.
func (f *Finder) AddSlices(ctx context.Context, added []lengthlog.Slice) {
	f.mutex.Lock()
	f.addedSlices = append(f.addedSlices, added...)
	f.mutex.Unlock()
	_, _ = f.searchTables(ctx, added, nil)
}

// listFirstCandidates returns the slices that a lookup searches in addition to the index.
func (f *Finder) listFirstCandidates(uncovered []lengthlog.Slice) []lengthlog.Slice {
	newest := uncovered[:min(len(uncovered), sliceBatchSize)]
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isNewest := func(slice lengthlog.Slice) bool { return slices.Contains(newest, slice) }
	return slices.Concat(newest, slices.DeleteFunc(slices.Clone(f.addedSlices), isNewest))
}

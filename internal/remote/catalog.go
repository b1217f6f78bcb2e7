package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
)

// sharedValue is computed by its first user, while the others wait. A failure is not kept.
type sharedValue[T any] struct {
	slot  chan struct{}
	value *T
}

func newSharedValue[T any]() *sharedValue[T] { return &sharedValue[T]{slot: make(chan struct{}, 1)} }

// get returns the value, which it computes if it is absent or still outdated.
func (v *sharedValue[T]) get(ctx context.Context, outdated *T, compute func() (T, error)) (*T, error) {
	select {
	case v.slot <- struct{}{}:
		defer func() { <-v.slot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if v.value == nil || v.value == outdated {
		value, err := compute()
		if err != nil {
			return nil, err
		}
		v.value = &value
	}
	return v.value, nil
}

// catalog is the object index with the slices after its cursor.
type catalog struct {
	server    *Server
	index     *objectindex.Index
	cursor    objectindex.Cursor
	uncovered *sharedValue[[]lengthlog.Slice]
}

// getCatalog returns the catalog, which it reads again if it is still outdated. The first one takes the
// manifest on trust, which saves a round trip: a wrong index can only make an object seem absent.
func (f *Finder) getCatalog(ctx context.Context, outdated *catalog) (*catalog, error) {
	return f.catalog.get(ctx, outdated, func() (current catalog, err error) {
		current = catalog{server: f.server, uncovered: newSharedValue[[]lengthlog.Slice]()}
		verify := f.server.verifyCursor
		if outdated == nil {
			verify = func(context.Context, objectindex.Cursor) (bool, error) { return true, nil }
		}
		if current.index, err = objectindex.Open(ctx, immutableReader{f.server.Client}, verify); err == nil {
			current.cursor = current.index.GetCursor()
		}
		return current, err
	})
}

// listUncovered returns the slices after the cursor, newest first.
func (c *catalog) listUncovered(ctx context.Context) ([]lengthlog.Slice, error) {
	uncovered, err := c.uncovered.get(ctx, nil, func() ([]lengthlog.Slice, error) { return c.server.listNamedSlices(ctx, c.cursor, -1) })
	if err != nil {
		return nil, err
	}
	return *uncovered, nil
}

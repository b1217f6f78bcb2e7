package closure

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/reuse"
)

// reuseFilter passes on those of a commit's objects that its reuse path does not lead to.
type reuseFilter struct {
	reader        object.Reader
	path          reuse.Path
	requireObject func(Gap) error
	// pending are the objects for the next flush. All have the same commit.
	pending []Gap
}

func (f *reuseFilter) addObject(ctx context.Context, needed Gap) error {
	if len(f.path) == 0 {
		return f.requireObject(needed)
	}
	if f.pending = append(f.pending, needed); len(f.pending) < maxPendingCount {
		return nil
	}
	return f.flushPending(ctx)
}

func (f *reuseFilter) flushPending(ctx context.Context) error {
	if len(f.pending) == 0 {
		return nil
	}
	isRequired := make(map[object.Hash]bool, len(f.pending))
	for _, needed := range f.pending {
		isRequired[needed.Hash] = true
	}
	err := f.path.VisitReachable(ctx, f.reader, f.pending[0].Commit, func(hash object.Hash) { delete(isRequired, hash) })
	required := slices.DeleteFunc(f.pending, func(needed Gap) bool { return !isRequired[needed.Hash] })
	f.pending = nil
	for index := 0; err == nil && index < len(required); index++ {
		err = f.requireObject(required[index])
	}
	return err
}

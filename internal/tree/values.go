package tree

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
)

// GroupSize bounds the bytes of keys and values in a group of MapValues. A larger value forms a
// group of its own, and is to be streamed.
const GroupSize = 512 << 10

// MapValues calls transform concurrently on groups of consecutive entries, after prefetching each
// group's values in one batch, and yields the results in order.
func MapValues[T any](ctx context.Context, reader object.Reader, entries iter.Seq2[Entry, error], transform func(context.Context, []Entry) (T, error)) iter.Seq2[T, error] {
	const entryOverhead = 128
	groups := pipeline.Group(entries, GroupSize, func(entry Entry) int64 { return entryOverhead + int64(len(entry.Key)) + entry.Value.Size })
	return pipeline.Map(ctx, groups, func(ctx context.Context, group []Entry) (result T, err error) {
		if err := PrefetchValues(ctx, reader, group); err != nil {
			return result, err
		}
		return transform(ctx, group)
	})
}

// PrefetchValues prefetches the values of entries in one batch. It ignores an entry without a value.
func PrefetchValues(ctx context.Context, reader object.Reader, entries []Entry) error {
	hashes := make([]object.Hash, 0, len(entries))
	for _, entry := range entries {
		if !entry.Value.IsZero() {
			hashes = append(hashes, entry.Value.Hash)
		}
	}
	return reader.Prefetch(ctx, hashes)
}

package rev

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// version is a commit with its value of one key.
type version struct {
	// Commit has, for a merge, the time of its newest parent.
	repo.Commit
	parentIndexes []int
	stored        value.Ref
}

// keyHistory has the version of a key in every ancestor of some heads, parents first.
type keyHistory struct {
	resolver *Resolver
	key      string
	versions []version
	// distinct has the first version with each value.
	distinct []version
}

// readKeyHistory looks up key in all ancestors of revisions together. A lazy clone also downloads the values in batches.
func (r *Resolver) readKeyHistory(ctx context.Context, key string, revisions []string) (*keyHistory, error) {
	if err := tree.ValidateKey([]byte(key)); err != nil {
		return nil, err
	}
	h := &keyHistory{resolver: r, key: key}
	if err := r.WalkHistory(ctx, revisions, func(commit repo.Commit) bool {
		h.versions = append(h.versions, version{Commit: commit})
		return true
	}); err != nil {
		return nil, err
	}
	slices.Reverse(h.versions)
	refs, err := tree.GetInTrees(ctx, r.Objects, sliceutil.Map(h.versions, func(v version) Hash { return v.Tree }), []byte(key))
	if err != nil {
		return nil, err
	}
	var ranges []value.Range
	indexes, isListed := make(map[Hash]int, len(refs)), map[value.Ref]bool{}
	for index, ref := range refs {
		current := &h.versions[index]
		current.stored, indexes[current.Hash] = ref, index
		parents, _ := r.Graph.GetLosses().SkipGaps(current.Parents)
		if gap, isGap := r.Graph.GetLosses().FindGap(current.Hash); isGap {
			parents, _ = r.Graph.GetLosses().SkipGaps(gap.Ancestors)
		}
		var parentTime time.Time
		for _, parent := range parents {
			if parentIndex, found := indexes[parent]; found {
				current.parentIndexes, parentTime = append(current.parentIndexes, parentIndex), getLaterTime(parentTime, h.versions[parentIndex].Time)
			}
		}
		if current.Time.IsZero() {
			current.Time = parentTime
		}
		if !isListed[ref] {
			if isListed[ref], h.distinct = true, append(h.distinct, *current); r.Objects.IsLazy() && ref.Size > 0 && ref.Size <= rules.MaxValueSize {
				ranges = append(ranges, value.Range{Value: ref, End: ref.Size})
			}
		}
	}
	for _, err := range value.ReadRanges(ctx, r.Objects, ranges) {
		if err != nil {
			return nil, err
		}
	}
	return h, nil
}

// unreadableError says why a version has no cells, fields or lines.
type unreadableError struct{ error }

// readContent returns the value of v, with its segments joined. It is empty if the key does not exist.
func (h *keyHistory) readContent(ctx context.Context, v version) ([]byte, error) {
	if v.stored.IsZero() {
		return nil, nil
	}
	reader := segment.NewReader(h.resolver.Objects, v.Tree)
	ref, err := reader.Resolve(ctx, tree.Entry{Key: []byte(h.key), Value: v.stored})
	if err != nil {
		return nil, err
	} else if ref.Size > rules.MaxValueSize {
		return nil, unreadableError{fmt.Errorf("the value is larger than %d bytes", rules.MaxValueSize)}
	}
	return reader.ReadAll(ctx, ref, rules.MaxValueSize)
}

// mapContents returns the result of convert for each distinct value of h that is readable. It warns of the others.
func mapContents[T any](ctx context.Context, h *keyHistory, convert func([]byte) (T, error)) (map[value.Ref]T, error) {
	type conversion struct {
		version version
		result  T
		problem error
	}
	results, hasWarned := map[value.Ref]T{}, false
	for next, err := range pipeline.Map(ctx, pipeline.IterateSlice(h.distinct), func(ctx context.Context, v version) (next conversion, _ error) {
		data, err := h.readContent(ctx, v)
		if next.version, next.problem = v, err; err == nil {
			next.result, next.problem = convert(data)
		} else if !errors.As(err, new(unreadableError)) {
			return next, err
		}
		return next, nil
	}) {
		if err != nil {
			return nil, err
		} else if next.problem == nil {
			results[next.version.stored] = next.result
		} else if !hasWarned {
			hasWarned = true
			h.resolver.Warn(fmt.Sprintf("skipped the unreadable versions of %q, first in commit %.12s: %v", h.key, next.version.Hash, next.problem))
		}
	}
	return results, nil
}

package rev

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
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

// keyHistory has the versions of a key that matter in the ancestors of some heads, parents first.
type keyHistory struct {
	resolver *Resolver
	key      string
	versions []version
	// distinct has the first version with each value.
	distinct []version
}

// readKeyHistory returns the history of key in the ancestors of heads.
func (r *Resolver) readKeyHistory(ctx context.Context, key string, heads []Hash) (_ *keyHistory, err error) {
	if err := tree.ValidateKey([]byte(key)); err != nil {
		return nil, err
	}
	h := &keyHistory{resolver: r, key: key}
	if r.Objects.IsLazy() {
		if h.versions, err = r.walkVersions(lazy.WithoutDownloads(ctx), key, heads); err != nil {
			h.versions = r.readIndexedVersions(ctx, key, heads)
		}
	}
	if h.versions == nil {
		if h.versions, err = r.walkVersions(ctx, key, heads); err != nil {
			return nil, err
		}
	}
	isListed := map[value.Ref]bool{}
	for _, v := range h.versions {
		if !isListed[v.stored] {
			isListed[v.stored], h.distinct = true, append(h.distinct, v)
		}
	}
	return h, nil
}

// prefetchValues lets a lazy clone download, in batches, those of values that can be compared.
func (r *Resolver) prefetchValues(ctx context.Context, values []value.Ref) error {
	var ranges []value.Range
	for _, ref := range sliceutil.RemoveDuplicates(slices.Clone(values)) {
		if r.Objects.IsLazy() && ref.Size > 0 && ref.Size <= rules.MaxValueSize {
			ranges = append(ranges, value.Range{Value: ref, End: ref.Size})
		}
	}
	for _, err := range value.ReadRanges(ctx, r.Objects, ranges) {
		if isAcceptedLoss(err) { // The other values are downloaded when they are read.
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// walkVersions looks up key in all ancestors of heads together. It keeps the versions that the key index would give, if those suffice.
func (r *Resolver) walkVersions(ctx context.Context, key string, heads []Hash) (versions []version, _ error) {
	if err := r.walkHistory(ctx, commitRange{heads: heads}, 0, func(commit repo.Commit) bool {
		versions = append(versions, version{Commit: commit})
		return true
	}); err != nil {
		return nil, err
	}
	slices.Reverse(versions)
	values, err := tree.GetInIncompleteTrees(ctx, r.Objects, sliceutil.Map(versions, func(v version) Hash { return v.Tree }), []byte(key), isAcceptedLoss)
	if err != nil {
		return nil, err
	}
	// Each commit has a chain of its own.
	getRef := func(index int) ancestry.Ref { return ancestry.Ref{Position: uint32(index), Chain: uint32(index)} }
	indexes, finder, hasGap := make(map[Hash]int, len(values)), newEventFinder(), false
	for index, stored := range values {
		current := &versions[index]
		current.stored, indexes[current.Hash] = stored, index
		parents, skipped := r.Graph.GetLosses().SkipGaps(current.Parents)
		gap, isGap := r.Graph.GetLosses().FindGap(current.Hash)
		if hasGap = hasGap || isGap || len(skipped) > 0; isGap {
			parents, _ = r.Graph.GetLosses().SkipGaps(gap.Ancestors)
		}
		var parentTime time.Time
		isWriter := len(parents) > 0 || !stored.IsZero()
		for _, parent := range parents {
			if parentIndex, found := indexes[parent]; found {
				current.parentIndexes, parentTime = append(current.parentIndexes, parentIndex), getLaterTime(parentTime, versions[parentIndex].Time)
				isWriter = isWriter && values[parentIndex] != stored
			}
		}
		if current.Time.IsZero() {
			current.Time = parentTime
		}
		if !isWriter && len(current.Parents) > 1 {
			if isWriter, err = r.isForeignMerge(ctx, current.Hash); err != nil && !isGap {
				return nil, err
			}
		}
		finder.addCommit(ancestry.RunStart{Ref: getRef(index), Parents: sliceutil.Map(current.parentIndexes, getRef)}, isWriter)
	}
	if hasGap || slices.ContainsFunc(values, isUnknown) {
		return versions, r.prefetchValues(ctx, values)
	}
	headRefs := sliceutil.Map(heads, func(head Hash) ancestry.Ref { return getRef(indexes[head]) })
	reduced, err := finder.readVersions(ctx, r, key, headRefs, func(_ context.Context, positions []uint32) ([]ancestry.Commit, error) {
		return sliceutil.Map(positions, func(index uint32) ancestry.Commit {
			return ancestry.Commit{Hash: versions[index].Hash, Time: max(versions[index].Time.Unix(), 0)}
		}), nil
	})
	if errors.Is(err, errUnexpectedValue) {
		return versions, r.prefetchValues(ctx, values)
	}
	return reduced, err
}

func (r *Resolver) isForeignMerge(ctx context.Context, hash Hash) (bool, error) {
	commit, err := object.ReadCommit(ctx, r.Objects, hash)
	return err == nil && commit.IsForeignMerge(), err
}

// unreadableError says why a version has no cells, fields or lines.
type unreadableError struct{ error }

// resolveContent returns the Ref of the content of v, which is zero if the key does not exist, and its reader.
func (h *keyHistory) resolveContent(ctx context.Context, v version) (*segment.Reader, value.Ref, error) {
	if isUnknown(v.stored) {
		return nil, value.Ref{}, objectcache.NewAcceptedLossError(v.stored.Hash)
	}
	reader := segment.NewReader(h.resolver.Objects, v.Tree)
	ref, err := reader.Resolve(ctx, tree.Entry{Key: []byte(h.key), Value: v.stored})
	return reader, ref, err
}

// readContent returns the value of v, with its segments joined. It is empty if the key does not exist.
func (h *keyHistory) readContent(ctx context.Context, v version) ([]byte, error) {
	if v.stored.IsZero() {
		return nil, nil
	}
	reader, ref, err := h.resolveContent(ctx, v)
	if err != nil {
		return nil, err
	} else if ref.Size > rules.MaxValueSize {
		return nil, unreadableError{fmt.Errorf("the value is larger than %d bytes", rules.MaxValueSize)}
	}
	return reader.ReadAll(ctx, ref, rules.MaxValueSize)
}

// mapContents returns the result of convert for the value of each of versions that is readable. It warns of the others, and takes the lost ones
// out of the ancestry of h.
func mapContents[T any](ctx context.Context, h *keyHistory, versions []version, convert func([]byte) (T, error)) (map[value.Ref]T, error) {
	type conversion struct {
		version version
		result  T
		problem error
	}
	results, isLost, hasWarned := map[value.Ref]T{}, map[value.Ref]bool{}, false
	for next, err := range pipeline.Map(ctx, pipeline.IterateSlice(versions), func(ctx context.Context, v version) (next conversion, _ error) {
		data, err := h.readContent(ctx, v)
		if next.version, next.problem = v, err; err == nil {
			next.result, next.problem = convert(data)
		} else if !errors.As(err, new(unreadableError)) && !isAcceptedLoss(err) {
			return next, err
		}
		return next, nil
	}) {
		if err != nil {
			return nil, err
		} else if next.problem == nil {
			results[next.version.stored] = next.result
		} else if isAcceptedLoss(next.problem) {
			isLost[next.version.stored] = true
			h.resolver.Warn(fmt.Sprintf("the version of %q in commit %.12s is lost, so its changes count as those of the next readable version", h.key, next.version.Hash))
		} else if !hasWarned {
			hasWarned = true
			h.resolver.Warn(fmt.Sprintf("skipped the unreadable versions of %q, first in commit %.12s: %v", h.key, next.version.Hash, next.problem))
		}
	}
	h.skipLostParents(isLost)
	return results, nil
}

// skipLostParents replaces each parent with a lost value by its own parents, so that a lost merge still joins all of those.
func (h *keyHistory) skipLostParents(isLost map[value.Ref]bool) {
	for index := 0; index < len(h.versions) && len(isLost) > 0; index++ {
		var parentIndexes []int
		for _, parentIndex := range h.versions[index].parentIndexes {
			if parent := h.versions[parentIndex]; isLost[parent.stored] {
				parentIndexes = append(parentIndexes, parent.parentIndexes...)
			} else {
				parentIndexes = append(parentIndexes, parentIndex)
			}
		}
		h.versions[index].parentIndexes = sliceutil.RemoveDuplicates(parentIndexes)
	}
}

// comparison is the result of rules.Rule.MatchElements for the values of a pair.
type comparison struct {
	pair    [2]value.Ref
	matches []rules.ElementMatch
	problem error
}

// versionComparer compares versions, which come in their order, on all cores.
type versionComparer struct {
	*keyHistory
	rule       *rules.Rule
	isReadable func(version) bool
	prefixes   map[value.Ref]linePrefix
	// ahead has the comparisons of the next few versions with their parents. nextIndex is that of the first of them.
	ahead     []comparison
	nextIndex int
}

func (c *versionComparer) compareVersions(ctx context.Context, older, current version) (comparison, error) {
	if index := slices.IndexFunc(c.ahead, func(next comparison) bool { return next.pair == [2]value.Ref{older.stored, current.stored} }); index >= 0 {
		return c.ahead[index], nil
	}
	for c.versions[c.nextIndex].Hash != current.Hash {
		c.nextIndex++
	}
	pairs := [][2]version{{older, current}}
	for index := c.nextIndex; index < len(c.versions) && len(pairs) < 4*runtime.GOMAXPROCS(0); index++ {
		for _, parentIndex := range c.versions[index].parentIndexes {
			if parent, next := c.versions[parentIndex], c.versions[index]; parent.stored != next.stored && c.isReadable(parent) && c.isReadable(next) &&
				(len(next.parentIndexes) > 1 || c.countAppendedLines(parent, next) == 0) && (index > c.nextIndex || parent.stored != older.stored) {
				pairs = append(pairs, [2]version{parent, next})
			}
		}
	}
	c.ahead = nil
	for next, err := range pipeline.Map(ctx, pipeline.IterateSlice(pairs), func(ctx context.Context, pair [2]version) (next comparison, _ error) {
		oldData, oldErr := c.readComparedContent(ctx, pair[0])
		newData, newErr := c.readComparedContent(ctx, pair[1])
		next.pair = [2]value.Ref{pair[0].stored, pair[1].stored}
		next.matches, next.problem = c.rule.MatchElements(oldData, newData)
		return next, errors.Join(oldErr, newErr)
	}) {
		if c.ahead = append(c.ahead, next); err != nil {
			return next, err
		}
	}
	return c.ahead[0], nil
}

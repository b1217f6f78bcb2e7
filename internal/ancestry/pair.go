package ancestry

import (
	"cmp"
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// ErrDisagreement means that one index of a Pair is wrong, although its checksums match.
var ErrDisagreement = errors.New("the ancestry indexes of the two servers disagree")

// Pair answers a query only if the indexes of two servers agree. The second is nil if only one server has offered its index. The zero
// value is invalid.
type Pair [2]*Index

func askBoth[T any](p Pair, query func(*Index) (T, error)) (T, error) {
	if p[1] == nil {
		return query(p[0])
	}
	var results [2]T
	var errs [2]error
	var group sync.WaitGroup
	for index, x := range p {
		group.Go(func() { results[index], errs[index] = query(x) })
	}
	group.Wait()
	err := cmp.Or(errs[0], errs[1])
	if err == nil && !reflect.DeepEqual(results[0], results[1]) {
		err = ErrDisagreement
	}
	return results[0], err
}

// DropCorrupt returns p without the index of which err reports a segment as corrupt. The result is zero if that leaves none, or for another error.
func (p Pair) DropCorrupt(err error) Pair {
	corrupt, isLocated := errors.AsType[*segmentError](err)
	for index, x := range p {
		if isLocated && x != nil && slices.Contains(x.segments, corrupt.segment) {
			return Pair{p[1-index]}
		}
	}
	return Pair{}
}

// AreAncestors reports for each of pairs whether the first commit is the second or one of its ancestors.
func (p Pair) AreAncestors(ctx context.Context, pairs [][2]object.Hash) ([]bool, error) {
	return askBoth(p, func(x *Index) ([]bool, error) { return x.areAncestors(ctx, pairs) })
}

// FindMergeBases returns, in hash order, the best common ancestors of a merge of lefts and a merge of rights.
func (p Pair) FindMergeBases(ctx context.Context, lefts, rights []object.Hash) ([]object.Hash, error) {
	return askBoth(p, func(x *Index) ([]object.Hash, error) { return x.findMergeBases(ctx, lefts, rights) })
}

// CountOwnCommits returns the number of ancestors of heads, inclusive, that others lack, or math.MaxInt if those are more than limit.
func (p Pair) CountOwnCommits(ctx context.Context, heads, others []object.Hash, limit int) (int, error) {
	return askBoth(p, func(x *Index) (count int, _ error) {
		runs, isWithinLimit, err := x.listOwnRuns(ctx, heads, others, limit)
		if !isWithinLimit {
			return math.MaxInt, err
		}
		for _, r := range runs {
			count += int(r.length)
		}
		return count, nil
	})
}

// ListOwnCommits downloads and returns the commits that CountOwnCommits counts, by generation and hash.
func (p Pair) ListOwnCommits(ctx context.Context, heads, others []object.Hash) ([]object.Hash, error) {
	// The counts are compared first, so that one index cannot cause a long download.
	if _, err := p.CountOwnCommits(ctx, heads, others, math.MaxInt); err != nil {
		return nil, err
	}
	var lists [2][]object.Hash
	for index := 0; index < len(p) && p[index] != nil; index++ { // The second reads only local commits, unless it is wrong.
		runs, _, err := p[index].listOwnRuns(ctx, heads, others, math.MaxInt)
		var commits []unindexedCommit
		if err == nil {
			commits, err = readRuns(ctx, p[0].commits, runs)
		}
		if err != nil {
			return nil, err
		}
		lists[index] = sliceutil.Map(commits, func(commit unindexedCommit) object.Hash { return commit.hash })
	}
	if p[1] != nil && !slices.Equal(lists[0], lists[1]) {
		return nil, ErrDisagreement
	}
	return lists[0], nil
}

// ListRuns returns the runs of the commits that CountOwnCommits counts, and downloads no commit that the index has. The children among
// the ancestors of descendants end a run, or with nil those among the ancestors of heads.
func (p Pair) ListRuns(ctx context.Context, heads, others, descendants []object.Hash) ([]Run, error) {
	return askBoth(p, func(x *Index) ([]Run, error) { return x.listRuns(ctx, heads, others, descendants) })
}

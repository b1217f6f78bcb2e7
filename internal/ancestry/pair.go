package ancestry

import (
	"cmp"
	"context"
	"errors"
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

// AreAncestors reports for each of pairs whether the first commit is the second or one of its ancestors.
func (p Pair) AreAncestors(ctx context.Context, pairs [][2]object.Hash) ([]bool, error) {
	return askBoth(p, func(x *Index) ([]bool, error) { return x.areAncestors(ctx, pairs) })
}

// FindMergeBases returns, in hash order, the best common ancestors of a merge of lefts and a merge of rights.
func (p Pair) FindMergeBases(ctx context.Context, lefts, rights []object.Hash) ([]object.Hash, error) {
	return askBoth(p, func(x *Index) ([]object.Hash, error) { return x.findMergeBases(ctx, lefts, rights) })
}

// ListOwnCommits downloads and returns the ancestors of heads, inclusive, that others lack, by generation and hash. If those are more
// than limit, it only reports that.
func (p Pair) ListOwnCommits(ctx context.Context, heads, others []object.Hash, limit int) (commits []object.Hash, isWithinLimit bool, err error) {
	var runs [2][]run
	// The counts are compared first, so that one index cannot cause a long download.
	count, err := askBoth(p, func(x *Index) (count int, _ error) {
		found, isWithinLimit, err := x.listOwnRuns(ctx, heads, others, limit)
		if !isWithinLimit {
			return -1, err
		}
		for _, r := range found {
			count += int(r.length)
		}
		runs[slices.Index(p[:], x)] = found
		return count, nil
	})
	if err != nil || count < 0 {
		return nil, false, err
	}
	var lists [2][]object.Hash
	for index := range lists { // The second reads only local commits, unless it is wrong.
		read, err := readRuns(ctx, p[0].commits, runs[index])
		if err != nil {
			return nil, false, err
		}
		lists[index] = sliceutil.Map(read, func(commit unindexedCommit) object.Hash { return commit.hash })
	}
	if p[1] != nil && !slices.Equal(lists[0], lists[1]) {
		return nil, false, ErrDisagreement
	}
	return lists[0], true, nil
}

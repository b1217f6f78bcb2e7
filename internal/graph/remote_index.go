package graph

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// AncestryReader is a RemoteReader whose remote may have ancestry indexes. A query that would download a commit asks those first.
type AncestryReader interface {
	// QueryAncestry reports whether a call of query, of which it may make several, has succeeded.
	QueryAncestry(ctx context.Context, query func(ancestry.Pair) error) (isAnswered bool)
}

// errNeedsDownload ends a query under a context with localOnlyKey.
var errNeedsDownload = errors.New("the query needs a download")

type localOnlyKey struct{}

// queryRemote is QueryAncestry, unless g has a gap, for which only a walk has rules.
func (g *Graph) queryRemote(ctx context.Context, query func(ancestry.Pair) error) bool {
	remote, hasIndexes := g.reader.(AncestryReader)
	return hasIndexes && !g.hasGap() && remote.QueryAncestry(ctx, query)
}

// runCheapest returns the result of walk if that needs no download, or else that of query, or else that of walk with downloads.
func runCheapest[T any](ctx context.Context, g *Graph, walk func(context.Context) (T, error), query func(ancestry.Pair) (T, error)) (T, error) {
	if _, hasIndexes := g.reader.(AncestryReader); hasIndexes {
		result, err := walk(context.WithValue(ctx, localOnlyKey{}, true))
		if !errors.Is(err, errNeedsDownload) {
			return result, err
		}
		if g.queryRemote(ctx, func(pair ancestry.Pair) (err error) {
			result, err = query(pair)
			return err
		}) {
			return result, nil
		}
	}
	return walk(ctx)
}

// PrefetchMergeBases reads from the remote's indexes, in few round trips, the bases of each of heads against the others. It reports whether
// the indexes have answered, so that the merge needs no deferred history.
func (g *Graph) PrefetchMergeBases(ctx context.Context, heads []object.Hash) bool {
	return g.queryRemote(ctx, func(pair ancestry.Pair) error {
		_, err := findEach(heads, AllOthers, func(head, others []object.Hash) ([]object.Hash, error) { return pair.FindMergeBases(ctx, head, others) })
		return err
	})
}

// ListNewByIndexes is ListNew from the remote's indexes, which also exclude the deferred ancestors of known.
func (g *Graph) ListNewByIndexes(ctx context.Context, heads, known []object.Hash) (commits []object.Hash, boundary []Boundary, isAnswered bool) {
	isAnswered = g.queryRemote(ctx, func(pair ancestry.Pair) error {
		result, err := g.queryNew(ctx, pair, heads, known)
		commits, boundary = result.commits, result.boundary
		return err
	})
	return commits, boundary, isAnswered
}

// queryNew is ListNew. It ignores a known commit that is absent, unless another one reaches that.
func (g *Graph) queryNew(ctx context.Context, pair ancestry.Pair, heads, known []object.Hash) (result newCommits, err error) {
	reached, isKnown, isListed := slices.Clone(heads), map[object.Hash]bool{}, map[object.Hash]bool{}
	for _, hash := range known {
		isKnown[hash] = true
	}
	known = slices.DeleteFunc(slices.Clone(known), g.reader.(RemoteReader).NeedsDownload)
	if result.commits, err = pair.ListOwnCommits(ctx, heads, known); err != nil {
		return result, err
	}
	for _, hash := range result.commits {
		commit, err := g.readCommit(ctx, hash)
		if err != nil {
			return result, err
		}
		reached, isListed[hash] = append(reached, commit.parents...), true
	}
	for _, hash := range reached {
		if isListed[hash] {
			continue
		}
		holder := hash
		if isListed[hash] = true; !isKnown[hash] {
			areAncestors, err := pair.AreAncestors(ctx, sliceutil.Map(known, func(head object.Hash) [2]object.Hash { return [2]object.Hash{hash, head} }))
			if err != nil || !slices.Contains(areAncestors, true) {
				return result, cmp.Or(err, ancestry.ErrDisagreement)
			}
			holder = known[slices.Index(areAncestors, true)]
		}
		result.boundary = append(result.boundary, Boundary{hash, holder})
	}
	return result, nil
}

package graph

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// Unlike the result of ListNew, those of this file do not depend on what the graph has indexed. They need a fork, as they index their arguments.

// Range is the ancestors of Heads, inclusive, that Others lack.
type Range struct{ Heads, Others []object.Hash }

// searchRange returns the commits of r, parents first. It may end once it has more than limit.
func (g *Graph) searchRange(ctx context.Context, r Range, limit int) ([]object.Hash, error) {
	if err := g.Add(ctx, slices.Concat(r.Heads, r.Others)...); err != nil {
		return nil, err
	}
	result, err := g.searchNew(ctx, r.Heads, r.Others, limit)
	return result.commits, err
}

// ListCommits returns the commits of r, parents first.
func (g *Graph) ListCommits(ctx context.Context, r Range) ([]object.Hash, error) {
	return runCheapest(ctx, g, func(ctx context.Context) ([]object.Hash, error) { return g.searchRange(ctx, r, math.MaxInt) },
		func(pair ancestry.Pair) ([]object.Hash, error) { return pair.ListOwnCommits(ctx, r.Heads, r.Others) })
}

// CountCommits returns the number of commits of r. If that exceeds limit, it may return any number that does.
func (g *Graph) CountCommits(ctx context.Context, r Range, limit int) (int, error) {
	return runCheapest(ctx, g, func(ctx context.Context) (int, error) {
		commits, err := g.searchRange(ctx, r, limit)
		return len(commits), err
	}, func(pair ancestry.Pair) (int, error) { return pair.CountOwnCommits(ctx, r.Heads, r.Others, limit) })
}

// ListRuns returns the runs of each of ranges. The children among the ancestors of descendants, which contain all ranges, end a run. If
// that is nil, the children within each range do.
func (g *Graph) ListRuns(ctx context.Context, ranges []Range, descendants []object.Hash) ([][]ancestry.Run, error) {
	return runCheapest(ctx, g, func(ctx context.Context) ([][]ancestry.Run, error) {
		lists, err := mapConcurrently(ranges, func(r Range) ([]object.Hash, error) { return g.searchRange(ctx, r, math.MaxInt) })
		if err == nil {
			err = g.Add(ctx, descendants...)
		}
		if err != nil {
			return nil, err
		}
		return runQuery(g, func(index *snapshot) ([][]ancestry.Run, error) { return g.groupRuns(ctx, index, lists, descendants) })
	}, func(pair ancestry.Pair) ([][]ancestry.Run, error) {
		return mapConcurrently(ranges, func(r Range) ([]ancestry.Run, error) { return pair.ListRuns(ctx, r.Heads, r.Others, descendants) })
	})
}

// mapConcurrently calls query for each of arguments. It cancels no call, since a remote index would keep that error.
func mapConcurrently[A, T any](arguments []A, query func(A) (T, error)) ([]T, error) {
	results := make([]T, len(arguments))
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentQueryCount)
	for index, argument := range arguments {
		group.Go(func() (err error) {
			if failure.Err() == nil {
				results[index], err = query(argument)
			}
			return err
		})
	}
	return results, group.Wait()
}

// groupRuns is ListRuns for lists of commits.
func (g *Graph) groupRuns(ctx context.Context, index *snapshot, lists [][]object.Hash, descendants []object.Hash) ([][]ancestry.Run, error) {
	runs := make([][]ancestry.Run, len(lists))
	parents, childCounts, err := g.readNeighbors(ctx, index, slices.Concat(lists...), descendants)
	for number := 0; number < len(lists) && err == nil; number++ {
		if descendants == nil {
			childCounts = map[object.Hash]int{}
			for _, commit := range lists[number] {
				for _, parent := range parents[commit] {
					childCounts[parent]++
				}
			}
		}
		parts := make([]ancestry.Run, len(lists[number]))
		for position, commit := range lists[number] {
			if parts[position] = (ancestry.Run{Last: commit, IsMerge: len(parents[commit]) > 1}); len(parents[commit]) == 1 {
				parts[position].Parent = parents[commit][0]
			}
		}
		runs[number] = ancestry.JoinRuns(parts, childCounts)
	}
	return runs, err
}

// readNeighbors returns the parents of each of commits, and the number of its children among the ancestors of descendants.
func (g *Graph) readNeighbors(ctx context.Context, index *snapshot, commits, descendants []object.Hash,
) (parents map[object.Hash][]object.Hash, childCounts map[object.Hash]int, _ error) {
	w := &walker{graph: g, index: index}
	ids, err := w.getIDs(ctx, nil, slices.Concat(descendants, commits))
	if err != nil {
		return nil, nil, err
	}
	parents, childCounts = map[object.Hash][]object.Hash{}, map[object.Hash]int{}
	hashes, minKey, minGeneration := map[uint32]object.Hash{}, uint64(math.MaxUint64), uint32(math.MaxUint32)
	for number, id := range ids[len(descendants):] {
		if _, found := hashes[id]; !found {
			hashes[id], minKey, minGeneration = commits[number], min(minKey, w.getKey(id)), min(minGeneration, w.getGeneration(id))
			if err := w.readParents(ctx, id); err != nil {
				return nil, nil, err
			}
			parents[commits[number]] = sliceutil.Map(w.parentIDs, w.getHash)
		}
	}
	for _, id := range ids[:len(descendants)] {
		w.push(entry{key: w.getKey(id)})
	}
	for len(w.queue) > 0 && w.queue[0].key > minKey {
		if next := w.pop(); w.getGeneration(next.getID()) > minGeneration {
			if err := w.pushParents(ctx, next); err != nil {
				return nil, nil, err
			}
			for _, id := range w.parentIDs {
				if hash, found := hashes[id]; found {
					childCounts[hash]++
				}
			}
		}
	}
	return parents, childCounts, nil
}

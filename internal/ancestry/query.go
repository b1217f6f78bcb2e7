package ancestry

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
)

// maxUnindexedCount bounds the commits that queries add in memory.
const maxUnindexedCount = 100_000

// readSideClocks returns the clocks of a merge of lefts, and of one of rights.
func (x *Index) readSideClocks(ctx context.Context, lefts, rights []object.Hash) (left, right clock, _ error) {
	nodes, err := x.findNodes(ctx, slices.Concat(lefts, rights), maxUnindexedCount)
	if err == nil {
		err = x.readClocks(ctx, nodes)
	}
	if err == nil {
		left, err = x.joinClocks(ctx, nodes[:len(lefts)], -1)
	}
	if err == nil {
		right, err = x.joinClocks(ctx, nodes[len(lefts):], -1)
	}
	return left, right, err
}

func (x *Index) areAncestors(ctx context.Context, pairs [][2]object.Hash) (areAncestors []bool, _ error) {
	var hashes []object.Hash
	for _, pair := range pairs {
		hashes = append(hashes, pair[:]...)
	}
	nodes, err := x.findNodes(ctx, hashes, maxUnindexedCount)
	if err != nil {
		return nil, err
	}
	var needed []*node // Two commits on one chain need no clock.
	for pair := range slices.Chunk(nodes, 2) {
		if pair[0].chain != pair[1].chain {
			needed = append(needed, pair[1])
		}
	}
	err = x.readClocks(ctx, needed)
	for pair := range slices.Chunk(nodes, 2) {
		ancestors, _ := lookUp(x, x.clocks, pair[1].clock)
		areAncestors = append(areAncestors, ancestors.containsNode(pair[0]) || pair[0].chain == pair[1].chain && pair[0].position <= pair[1].position)
	}
	return areAncestors, err
}

// findMergeBases returns the best common ancestors in hash order.
func (x *Index) findMergeBases(ctx context.Context, lefts, rights []object.Hash) (bases []object.Hash, _ error) {
	left, right, err := x.readSideClocks(ctx, lefts, rights)
	if err != nil {
		return nil, err
	}
	var candidates []*node // the last common ancestor on each chain
	for chain, position := range left {
		if position = min(position, right.getPosition(chain)); position > 0 {
			candidates = append(candidates, &node{chain: uint32(chain), position: position})
		}
	}
	// The candidate with the highest position is a base, and its clock usually removes most others. So few are read at first.
	slices.SortFunc(candidates, func(a, b *node) int { return cmp.Compare(b.position, a.position) })
	for count := 2; len(candidates) > 0; count *= 6 {
		if count > 2 && len(candidates) <= 6*count { // So few survivors are probably all bases.
			count = len(candidates)
		}
		positions := make([]uint32, min(count, len(candidates)))
		for index := range positions {
			positions[index] = candidates[index].position
		}
		nodes, err := x.readNodes(ctx, positions)
		if err == nil {
			err = x.readClocks(ctx, nodes)
		}
		for index := 0; index < len(nodes) && len(candidates) > 0 && err == nil; index++ {
			if candidates[0].position == nodes[index].position {
				var ancestors clock
				ancestors, err = x.joinClocks(ctx, nodes[index:index+1], -1)
				bases, candidates = append(bases, nodes[index].hash), slices.DeleteFunc(candidates[1:], ancestors.containsNode)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(bases, object.Hash.Compare)
	return bases, nil
}

// run is a commit with its length-1 nearest ancestors, each of which is the only parent of the one before.
type run struct {
	*node
	length uint32
	// before is the preceding commit on the chain, if the run of the index starts earlier.
	before *node
}

// listOwnRuns returns the ancestors of heads that others lack. It reports whether those are at most limit, and otherwise ends early.
func (x *Index) listOwnRuns(ctx context.Context, heads, others []object.Hash, limit int) (runs []run, isWithinLimit bool, _ error) {
	own, common, err := x.readSideClocks(ctx, heads, others)
	if err != nil {
		return nil, false, err
	}
	// positions has, in pairs, the end of a chain's next own run, and the chain's last common commit or else that end again.
	var positions []uint32
	addRun := func(chain int, end uint32) {
		if end > common.getPosition(chain) {
			positions = append(positions, end, cmp.Or(common.getPosition(chain), end))
		}
	}
	for chain, position := range own {
		addRun(chain, position)
	}
	for len(positions) > 0 && len(positions)/2 <= limit {
		nodes, err := x.readNodes(ctx, positions)
		if err != nil {
			return nil, false, err
		}
		positions = nil
		for pair := range slices.Chunk(nodes, 2) {
			next := run{node: pair[0], length: pair[0].runLength}
			if pair[1].position != next.position && pair[1].position > next.beforeRun {
				next.length, next.before = next.length-pair[1].runLength, pair[1]
			}
			if next.length == 0 || next.length > next.runLength {
				return nil, false, errCorrupt
			}
			runs, limit = append(runs, next), limit-int(next.length)
			addRun(int(next.chain), next.beforeRun)
		}
	}
	return runs, len(positions) == 0 && limit >= 0, nil
}

// readRuns returns the commits of runs, by generation and hash.
func readRuns(ctx context.Context, reader CommitReader, runs []run) ([]unindexedCommit, error) {
	lists := make([][]unindexedCommit, len(runs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestCount)
	for index, r := range runs {
		group.Go(func() error {
			hash, isPrefetched := r.hash, false
			for remaining := r.length; remaining > 0; remaining-- {
				if !isPrefetched && remaining > 1 && reader.NeedsDownload(hash) {
					reader.PrefetchHistory(ctx, []object.Hash{hash}, int64(r.generation-r.length+1))
					isPrefetched = true
				}
				commit, err := object.ReadCommit(ctx, reader, hash)
				if err != nil {
					return err
				}
				if lists[index] = append(lists[index], newUnindexedCommit(hash, commit)); len(commit.Parents) == 1 {
					hash = commit.Parents[0]
				} else if remaining > 1 {
					return errCorrupt
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(lists...)), compareCommits), err
}

func compareCommits(a, b unindexedCommit) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), a.hash.Compare(b.hash))
}

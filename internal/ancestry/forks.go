package ancestry

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// A fork is an edge from a commit that is no merge to a child that does not follow it on its chain. The forks show where a run of the index
// has other children, so a merge finds its own runs, which are those of the graph, without the commits inside them.

// maxForkCount bounds the forks that one query reads. Those of 600 labs reach it after about 5 years.
const maxForkCount = 1 << 20

var errTooManyForks = errors.New("a query of the ancestry index needs more than 1,048,576 forks")

// Run is a merge commit, or a longest sequence of other commits in which each but the last has only the next as a child.
type Run struct {
	// Parent is that of the first commit. It is zero for a root commit, and for a merge.
	Parent, Last object.Hash
	IsMerge      bool
}

// JoinRuns appends each of parts to the one that ends with its parent, if that has no other child. The result is in the order of Last.
func JoinRuns(parts []Run, childCounts map[object.Hash]int) (runs []Run) {
	continued := map[object.Hash]Run{}
	isParent := map[object.Hash]bool{}
	for _, part := range parts {
		isParent[part.Parent] = true
	}
	for _, part := range parts {
		if !part.IsMerge && isParent[part.Last] && childCounts[part.Last] == 1 {
			continued[part.Last] = part
		} else {
			runs = append(runs, part)
		}
	}
	for index := range runs {
		for previous, found := continued[runs[index].Parent]; found; previous, found = continued[previous.Parent] {
			runs[index].Parent = previous.Parent
			delete(continued, previous.Last) // A forged index can have a cycle.
		}
	}
	slices.SortFunc(runs, func(a, b Run) int { return a.Last.Compare(b.Last) })
	return runs
}

// addForks records the forks from parents to the added commit n. The caller holds x.mutex.
func (x *Index) addForks(n *node, parents []*node) {
	for _, parent := range parents {
		if n.runLength == 1 && parent.position != n.beforeRun && !parent.isMerge() {
			for _, field := range []uint32{parent.position, n.position, parent.chain<<16 | n.chain&math.MaxUint16} {
				x.addedForks = binary.LittleEndian.AppendUint32(x.addedForks, field)
			}
		}
	}
	x.maxAddedChain = max(x.maxAddedChain, n.chain)
	n.forkCount = uint32(x.last.forkStart + x.last.forkCount + int64(len(x.addedForks)/forkSize))
}

// readForks returns by chain the parent's position for each fork from number start to end whose child is in children.
func (x *Index) readForks(ctx context.Context, start, end int64, children clock) (map[uint32][]uint32, error) {
	if end-start > maxForkCount {
		return nil, errTooManyForks
	}
	var extents []extent
	for _, s := range x.segments {
		if first, last := max(start-s.forkStart, 0), min(end-s.forkStart, s.forkCount); first < last {
			extents = append(extents, extent{s, s.getForkOffset() + first*forkSize, (last - first) * forkSize})
		}
	}
	columns, err := x.readExtents(ctx, extents)
	x.mutex.Lock()
	columns = append(columns, x.addedForks)
	chainCount := max(uint32(x.last.chainCount), x.maxAddedChain+1)
	x.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	parents := map[uint32][]uint32{}
	addFork := func(parent, child *node) {
		if children.containsNode(child) {
			parents[parent.chain] = append(parents[parent.chain], parent.position)
		}
	}
	// A fork has the low 16 bits of each chain. Where those fit several chains, the nodes decide.
	var ambiguousPositions []uint32
	for fork := range slices.Chunk(slices.Concat(columns...), forkSize) {
		parent := &node{position: binary.LittleEndian.Uint32(fork), chain: uint32(binary.LittleEndian.Uint16(fork[10:]))}
		child := &node{position: binary.LittleEndian.Uint32(fork[4:]), chain: uint32(binary.LittleEndian.Uint16(fork[8:]))}
		if min(parent.chain, child.chain)+1<<16 < chainCount {
			ambiguousPositions = append(ambiguousPositions, parent.position, child.position)
		} else {
			addFork(parent, child)
		}
	}
	nodes, err := x.readNodes(ctx, ambiguousPositions)
	for index := 0; index < len(nodes) && err == nil; index += 2 {
		addFork(nodes[index], nodes[index+1])
	}
	return parents, err
}

// listRuns splits the own runs of the index at their forks, and joins those that continue on another chain.
func (x *Index) listRuns(ctx context.Context, heads, others, descendants []object.Hash) ([]Run, error) {
	runs, _, err := x.listOwnRuns(ctx, heads, others, math.MaxInt)
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	starts, err := x.readRunStarts(ctx, runs)
	if err != nil {
		return nil, err
	}
	var forks map[uint32][]uint32
	var children clock
	if descendants != nil || len(runs) > 1 {
		if forks, children, err = x.readForksAfter(ctx, starts, slices.Concat(heads, descendants)); err != nil {
			return nil, err
		}
	}
	ends := make([][]uint32, len(runs))
	for index, r := range runs {
		after := r.beforeRun
		if start := starts[index]; r.before != nil {
			after = r.before.position
		} else if start.isMerge() && start.chain == r.chain && start.position > after {
			ends[index] = []uint32{start.position}
		}
		inner := slices.DeleteFunc(slices.Clone(forks[r.chain]), func(position uint32) bool { return position <= after || position > r.position })
		ends[index] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(ends[index], inner, []uint32{r.position}))))
	}
	nodes, err := x.readNodes(ctx, slices.Concat(ends...))
	if err != nil {
		return nil, err
	}
	var parts []Run
	childCounts := map[object.Hash]int{}
	for index, parent := range starts {
		for _, n := range nodes[len(parts):][:len(ends[index])] {
			if parts = append(parts, Run{Parent: parent.hash, Last: n.hash}); n.isMerge() {
				parts[len(parts)-1] = Run{Last: n.hash, IsMerge: true}
			}
			// An ordinary child leaves the chain only if that already has a later commit, which thus descends from another child.
			if parent, childCounts[n.hash] = n, 2; children.getPosition(int(n.chain)) == n.position {
				childCounts[n.hash] = len(slices.DeleteFunc(slices.Clone(forks[n.chain]), func(position uint32) bool { return position != n.position }))
			}
		}
	}
	return JoinRuns(parts, childCounts), nil
}

// readRunStarts returns for each of runs the commit before it, or its merge commit, or an empty node if it starts with a root commit.
func (x *Index) readRunStarts(ctx context.Context, runs []run) ([]*node, error) {
	starts, err := x.readNodes(ctx, sliceutil.Map(runs, func(r run) uint32 {
		if r.before != nil || r.origin == 0 {
			return r.position
		}
		return r.origin
	}))
	for index := 0; index < len(runs) && err == nil; index++ {
		if runs[index].before != nil {
			starts[index] = runs[index].before
		} else if runs[index].origin == 0 {
			starts[index] = &node{}
		}
	}
	return starts, err
}

// readForksAfter is readForks for the children that follow one of starts, and are ancestors of heads. It also returns their clock.
func (x *Index) readForksAfter(ctx context.Context, starts []*node, heads []object.Hash) (map[uint32][]uint32, clock, error) {
	nodes, err := x.findNodes(ctx, heads, maxUnindexedCount)
	if err != nil {
		return nil, nil, err
	}
	children, err := x.joinClocks(ctx, nodes, -1)
	if err != nil {
		return nil, nil, err
	}
	getCount := func(n *node) int64 { return int64(n.forkCount) }
	forks, err := x.readForks(ctx, slices.Min(sliceutil.Map(starts, getCount)), slices.Max(sliceutil.Map(nodes, getCount)), children)
	return forks, children, err
}

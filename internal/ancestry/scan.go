package ancestry

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxCoverCount bounds the clocks that Scan.IsCovered reads.
const maxCoverCount = 32

// ScannedCommit is a commit of a Scan.
type ScannedCommit struct {
	Commit
	// Parents is empty unless the commit starts a run.
	Parents []Ref
	// MayInheritTime is false if Time is certainly the commit's own.
	MayInheritTime bool
}

// Scan visits the commits of a range from the node columns, children first, and passes a value from each to its parents. It holds one
// segment at a time. Like the other queries with positions, it must not run beside another query of its Index.
type Scan[T any] struct {
	index              *Index
	included, excluded *Ancestors
	combine            func(T, T) T
	// unvisited has the segments that remain. The commits that were added in memory come first.
	unvisited       []*segment
	hasVisitedAdded bool
	// byRef has the values for the heads and the parents of run starts, and byChain those for the predecessors within runs.
	byRef   map[Ref]T
	byChain map[uint32]runEdge[T]
}

type runEdge[T any] struct {
	child *node
	value T
}

// NewScan returns the scan of the commits that included has and excluded lacks. The heads get headValue.
func NewScan[T any](x *Index, included, excluded *Ancestors, headValue T, combine func(T, T) T) *Scan[T] {
	s := &Scan[T]{index: x, included: included, excluded: excluded, combine: combine, byRef: map[Ref]T{}, byChain: map[uint32]runEdge[T]{}}
	s.unvisited = slices.DeleteFunc(slices.Clone(x.segments), func(next *segment) bool { return next.start >= int64(included.LastPosition) })
	s.passValue(included.Heads, headValue)
	return s
}

func (s *Scan[T]) passValue(commits []Ref, value T) {
	for _, commit := range commits {
		if other, found := s.byRef[commit]; found {
			s.byRef[commit] = s.combine(other, value)
		} else if !s.excluded.Contains(commit) {
			s.byRef[commit] = value
		}
	}
}

// GetBounds returns a generation and a time that no commit exceeds which VisitSegment has left.
func (s *Scan[T]) GetBounds() (maxGeneration, maxTime int64) {
	for _, next := range s.unvisited {
		maxGeneration, maxTime = max(maxGeneration, next.maxGeneration), max(maxTime, next.maxTime)
	}
	return maxGeneration, maxTime
}

// readSegment returns the nodes and the run starts of the next segment, by position.
func (s *Scan[T]) readSegment(ctx context.Context) (nodes []*node, starts []RunStart, err error) {
	column := s.index.addedStarts
	if nodes = s.index.added; s.hasVisitedAdded {
		next := s.unvisited[len(s.unvisited)-1]
		s.unvisited, nodes = s.unvisited[:len(s.unvisited)-1], nil
		var group errgroup.Group
		group.Go(func() (err error) {
			column, err = s.index.readColumns(ctx, next, next.getStateOffset()-next.startSize, next.startSize)
			return err
		})
		data, err := s.index.readColumns(ctx, next, next.getNodeOffset(), min(next.commitCount, int64(s.included.LastPosition)-next.start)*nodeSize)
		if err := cmp.Or(err, group.Wait()); err != nil {
			return nil, nil, err
		}
		for encoded := range slices.Chunk(data, nodeSize) {
			nodes = append(nodes, decodeNode(encoded, uint32(next.start)+uint32(len(nodes))+1))
		}
	}
	s.hasVisitedAdded = true
	starts, err = decodeRunStarts(column, s.included, 0)
	return nodes, starts, err
}

// VisitSegment calls visit for the commits of the next segment, with the combined results of their children. IsCovered must be false.
func (s *Scan[T]) VisitSegment(ctx context.Context, visit func(ScannedCommit, T) T) error {
	nodes, starts, err := s.readSegment(ctx)
	if err != nil {
		return err
	}
	mayInheritTime, lastTimes := make([]bool, len(nodes)), map[uint32]int64{}
	for index, n := range nodes {
		lastTime, found := lastTimes[n.chain]
		mayInheritTime[index], lastTimes[n.chain] = n.runLength == 1 || !found || lastTime == n.time, n.time
	}
	for index, n := range slices.Backward(nodes) {
		commit := ScannedCommit{Commit: n.describe(), MayInheritTime: mayInheritTime[index]}
		if last := len(starts) - 1; last >= 0 && starts[last].Position == n.position {
			commit.Parents, starts = starts[last].Parents, starts[:last]
		}
		value, isReached := s.byRef[commit.Ref]
		if edge, found := s.byChain[n.chain]; found && isReached {
			value = s.combine(value, edge.value)
		} else if found {
			value, isReached = edge.value, true
		}
		delete(s.byRef, commit.Ref)
		if delete(s.byChain, n.chain); isReached && !s.excluded.Contains(commit.Ref) {
			if value = visit(commit, value); n.runLength > 1 {
				s.byChain[n.chain] = runEdge[T]{n, value}
			}
			s.passValue(commit.Parents, value)
		}
	}
	if len(s.unvisited) == 0 && len(s.byRef)+len(s.byChain) > 0 {
		return errCorrupt
	}
	return nil
}

// IsCovered reports whether each remaining commit certainly is, or is an ancestor of, one that has received a value that isFinal accepts.
func (s *Scan[T]) IsCovered(ctx context.Context, isFinal func(T) bool) (bool, error) {
	var final, open []Ref
	for commit, value := range s.byRef {
		if isFinal(value) {
			final = append(final, commit)
		} else {
			open = append(open, commit)
		}
	}
	edges := slices.DeleteFunc(slices.Collect(maps.Values(s.byChain)), func(edge runEdge[T]) bool { return isFinal(edge.value) })
	if len(open)+len(edges) == 0 {
		return true, nil
	}
	positions := slices.Sorted(slices.Values(sliceutil.Map(final, func(commit Ref) uint32 { return commit.Position })))
	nodes, err := s.index.readNodes(ctx, positions[max(len(positions)-maxCoverCount, 0):])
	if err != nil {
		return false, err
	}
	covered, err := s.index.joinClocks(ctx, nodes, -1)
	for chain, position := range s.excluded.clock {
		covered.addPosition(chain, position)
	}
	if err != nil || slices.ContainsFunc(open, func(commit Ref) bool { return covered.getPosition(int(commit.Chain)) < commit.Position }) ||
		slices.ContainsFunc(edges, func(edge runEdge[T]) bool { return covered.getPosition(int(edge.child.chain)) <= edge.child.beforeRun }) {
		return false, err
	}
	// The last covered commit on the chain of each edge is in the run of its child, and must be the predecessor of that.
	nodes, err = s.index.readNodes(ctx, sliceutil.Map(edges, func(edge runEdge[T]) uint32 { return covered.getPosition(int(edge.child.chain)) }))
	return err == nil && slices.EqualFunc(nodes, edges, func(n *node, edge runEdge[T]) bool { return n.runLength+1 == edge.child.runLength }), err
}

// CountChains returns the number of chains that have a commit of a.
func (a *Ancestors) CountChains() int {
	return len(slices.DeleteFunc(slices.Clone(a.clock), func(position uint32) bool { return position == 0 }))
}

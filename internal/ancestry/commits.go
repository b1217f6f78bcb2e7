package ancestry

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// The queries of this file return positions, which differ between two indexes. They must not run beside another query of their Index.

// Ref identifies a commit within one Index.
type Ref struct{ Position, Chain uint32 }

// Commit describes an indexed commit.
type Commit struct {
	Ref
	Hash               object.Hash
	Generation, Digest uint32
	// Time is that of the commit, or if it has none the latest Time of its parents.
	Time    int64
	IsMerge bool
}

// RunStart is the first commit of a run, with its parents in their order.
type RunStart struct {
	Ref
	Parents []Ref
}

// Ancestors is the set of some heads and their ancestors.
type Ancestors struct {
	Heads []Ref
	// LastPosition and MaxGeneration are the highest in the set.
	LastPosition  uint32
	MaxGeneration int64
	clock         clock
}

// Contains reports whether commit is in the set.
func (a *Ancestors) Contains(commit Ref) bool {
	return a.clock.getPosition(int(commit.Chain)) >= commit.Position
}

func (n *node) getRef() Ref { return Ref{n.position, n.chain} }

func (n *node) describe() Commit {
	return Commit{n.getRef(), n.hash, n.generation, n.digest, n.time, n.isMerge()}
}

// FindAncestors returns the ancestors of heads.
func (x *Index) FindAncestors(ctx context.Context, heads []object.Hash) (_ *Ancestors, err error) {
	nodes, err := x.findNodes(ctx, heads, maxUnindexedCount)
	if err != nil {
		return nil, err
	}
	a := &Ancestors{Heads: sliceutil.Map(nodes, (*node).getRef)}
	for _, n := range nodes {
		a.MaxGeneration = max(a.MaxGeneration, int64(n.generation))
	}
	a.clock, err = x.joinClocks(ctx, nodes, -1)
	a.LastPosition = slices.Max(append(slices.Clip(a.clock), 0))
	return a, err
}

// ReadCommits returns the commit at each of positions.
func (x *Index) ReadCommits(ctx context.Context, positions []uint32) ([]Commit, error) {
	nodes, err := x.readNodes(ctx, positions)
	if err != nil {
		return nil, err
	}
	return sliceutil.Map(nodes, (*node).describe), nil
}

func appendRunStart(buffer []byte, n *node, parents []*node) []byte {
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, int64(n.position)), int64(n.chain)), len(parents))
	for _, parent := range parents {
		buffer = codec.AppendInt(codec.AppendInt(buffer, int64(n.position-parent.position)), int64(parent.chain))
	}
	return buffer
}

// ReadRunStarts returns, by position, the run starts in ancestors from minPosition on.
func (x *Index) ReadRunStarts(ctx context.Context, ancestors *Ancestors, minPosition uint32) ([]RunStart, error) {
	columns := append(make([][]byte, len(x.segments)), x.addedStarts)
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for index, s := range x.segments {
		if s.start+s.commitCount >= int64(minPosition) && s.start < int64(ancestors.LastPosition) {
			group.Go(func() (err error) {
				columns[index], err = x.readColumns(ctx, s, s.getStateOffset()-s.startSize, s.startSize)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return decodeRunStarts(slices.Concat(columns...), ancestors, minPosition)
}

func decodeRunStarts(column []byte, ancestors *Ancestors, minPosition uint32) (starts []RunStart, _ error) {
	decoder := codec.NewDecoder(column)
	for decoder.Len() > 0 && !decoder.HasFailed() {
		next := RunStart{Ref: Ref{uint32(decoder.ReadBounded(math.MaxInt32)), uint32(decoder.ReadBounded(math.MaxInt32))}}
		for range decoder.ReadCount(2) {
			next.Parents = append(next.Parents, Ref{next.Position - uint32(decoder.ReadBounded(int(next.Position))), uint32(decoder.ReadBounded(math.MaxInt32))})
		}
		if next.Position >= minPosition && ancestors.Contains(next.Ref) {
			starts = append(starts, next)
		}
	}
	if decoder.Finish("run starts") != nil {
		return nil, errCorrupt
	}
	return starts, nil
}

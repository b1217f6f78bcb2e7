package download

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	// maxRoundCount and maxRoundSize bound the slices of one round of a walk, and the bytes of their headers and commits.
	maxRoundCount = 4096
	maxRoundSize  = 32 << 20
	// minMoveCount is the number of moves that one short read of a record returns.
	minMoveCount = 8
)

// sliceID is shorter than an address. An upload that is sent again keeps its digest, but gets another pack.
type sliceID struct{ pack, digest codec.ID }

func getSliceID(address slice.Address) sliceID { return sliceID{address.Pack, address.Digest} }

// Target is a slice that a walk is to visit, with the link or move that names it.
type Target struct {
	slice.Link
	// Head is the whole hash of Commit, or zero if that is unknown. Generation is an upper bound of its generation, or 0.
	Head       object.Hash
	Generation int64
	// IsMirrored is that of the move, if the target is from one.
	IsMirrored bool

	// time is that of the move, in Unix seconds, or 0.
	time int64
	// isChained is set if a slice of the same ref links to the target, which suggests that more of that ref's pushes are needed.
	isChained bool
	// isResumed is set if an earlier fetch has begun to store the target's upload.
	isResumed bool
}

// NewTarget returns the slice of a move of ref.
func NewTarget(ref commitlog.RefID, move commitlog.Move) Target {
	link := slice.Link{Address: move.Slice, Commit: slice.Abbreviate(move.Head), Ref: ref.Digest, IsTag: ref.IsTag, Sequence: move.Sequence}
	return Target{Link: link, Head: move.Head, Generation: move.Generation, IsMirrored: move.IsMirrored, time: move.EarliestTime}
}

// GetRef returns the ref whose move names t. Its Digest is zero if none does.
func (t Target) GetRef() commitlog.RefID { return commitlog.RefID{Digest: t.Ref, IsTag: t.IsTag} }

// Follow returns the target of a link in the header of t.
func (t Target) Follow(link slice.Link) Target {
	if link.IsPart() {
		return Target{Link: link, Generation: t.Generation, isResumed: t.isResumed}
	}
	return Target{Link: link, Generation: t.Generation, isChained: !link.Ref.IsZero() && link.Ref == t.Ref}
}

// Walk orders the visits of slices in rounds, each slice once. A link reveals only the previous push of a ref, so the walk reads
// the addresses of the earlier ones from the ref's record. The zero value is an empty walk.
type Walk struct {
	// IsNeeded, if not nil, selects the targets. The first move that it rejects ends the read of a record. It is called concurrently.
	IsNeeded func(Target) bool
	// pending is a stack, so that the links of a round come before the targets that it has left.
	pending []Target
	isAdded map[sliceID]bool
}

// Add adds those of targets that are new and needed. They precede the pending ones, in their order.
func (w *Walk) Add(targets ...Target) {
	if w.isAdded == nil {
		w.isAdded = map[sliceID]bool{}
	}
	start := len(w.pending)
	for _, target := range targets {
		if w.accepts(target) {
			w.isAdded[getSliceID(target.Address)], w.pending = true, append(w.pending, target)
		}
	}
	slices.Reverse(w.pending[start:])
}

func (w *Walk) accepts(target Target) bool {
	return !target.Address.IsZero() && !w.isAdded[getSliceID(target.Address)] && (w.IsNeeded == nil || w.IsNeeded(target))
}

// IsDone reports whether no target is pending.
func (w *Walk) IsDone() bool { return len(w.pending) == 0 }

// TakeRound removes up to count pending targets, without a request.
func (w *Walk) TakeRound(count int) (round []Target) {
	for size := int64(0); !w.IsDone() && len(round) < min(count, maxRoundCount) && size < maxRoundSize; {
		target := w.pending[len(w.pending)-1]
		w.pending, round, size = w.pending[:len(w.pending)-1], append(round, target), size+getPrefixLength(target.Address)
	}
	return round
}

// Restore makes the targets of an earlier round pending again.
func (w *Walk) Restore(round []Target) {
	for _, target := range slices.Backward(round) {
		w.pending = append(w.pending, target)
	}
}

// getPrefixLength returns the length of the marker, the header and the commits.
func getPrefixLength(address slice.Address) int64 {
	return address.GetRecordsOffset() + address.CommitLength
}

// AddEarlierMoves adds about moveCount moves that precede the chained ones of targets.
func (w *Walk) AddEarlierMoves(ctx context.Context, r *Reader, targets []Target, moveCount int) error {
	newest := map[commitlog.RefID]int64{}
	for index, target := range targets {
		if target.isChained {
			newest[target.GetRef()], targets[index].isChained = max(newest[target.GetRef()], target.Sequence), false
		}
	}
	refs := slices.SortedFunc(maps.Keys(newest), commitlog.RefID.Compare)
	if len(refs) == 0 || moveCount < minMoveCount*len(refs) {
		return nil
	}
	s := cmp.Or(append(slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s.hasFailed.Load() }), r.servers[0])...)
	earlier := make([][]Target, len(refs))
	readMoves := func(ctx context.Context, index int) error {
		for move, err := range s.IterateMoves(ctx, refs[index], newest[refs[index]]-1) {
			if errors.Is(err, failure.ErrCorrupt) {
				return nil // The links lead to the same slices.
			}
			target := NewTarget(refs[index], move)
			// The link of a visited target has added the first move already.
			if err != nil || (!w.accepts(target) && (len(earlier[index]) > 0 || !w.isAdded[getSliceID(target.Address)])) {
				return err
			}
			if earlier[index] = append(earlier[index], target); len(earlier[index]) >= moveCount/len(refs) {
				break
			}
		}
		return nil
	}
	err := r.run(ctx, s, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxRequestCount)
		for index := range refs {
			group.Go(func() error { return readMoves(ctx, index) })
		}
		return group.Wait()
	})
	w.Add(slices.Concat(earlier...)...)
	return err
}

// takeWithEarlierMoves returns the next round, after AddEarlierMoves for its targets.
func (w *Walk) takeWithEarlierMoves(ctx context.Context, r *Reader, moveCount int) ([]Target, error) {
	round := w.TakeRound(maxRoundCount)
	err := w.AddEarlierMoves(ctx, r, round, moveCount)
	w.Restore(round)
	return w.TakeRound(maxRoundCount), err
}

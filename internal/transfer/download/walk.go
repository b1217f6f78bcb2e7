package download

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// maxRoundCount and maxRoundSize bound the slices of one round of a walk, and the bytes of their headers and commits.
	maxRoundCount = 4096
	maxRoundSize  = 32 << 20
	// minMoveCount is the number of moves that one short read of a record returns.
	minMoveCount = 8
	// maxExpectedCount bounds a guess from generations, since one push can add many.
	maxExpectedCount = 128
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
	// chainSequence is the sequence of the slice that links to the target, if that is of the same ref. Such a chain suggests that
	// more of the ref's pushes are needed.
	chainSequence int64
	// upload is the slice that links to the target, if that is a part.
	upload slice.Address
	// source is the slice that links to the target. It is zero for a move.
	source sliceID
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
		return Target{Link: link, Generation: t.Generation, isResumed: t.isResumed, upload: t.Address, source: getSliceID(t.Address)}
	}
	next := Target{Link: link, Generation: t.Generation, source: getSliceID(t.Address)}
	if !link.Ref.IsZero() && link.Ref == t.Ref {
		next.chainSequence = t.Sequence
	}
	return next
}

// Walk orders the visits of slices in rounds, each slice once. A link reveals only the previous push of a ref, so the walk reads
// the addresses of the earlier ones from the ref's record. The zero value is an empty walk.
type Walk struct {
	// IsNeeded, if not nil, selects the targets. The first move that it rejects ends the read of a record. It is called concurrently.
	IsNeeded func(Target) bool
	// getKnownSequence, if not nil, returns the move of a ref at which the walk will probably end. It is called concurrently.
	getKnownSequence func(commitlog.RefID) int64
	// minGeneration, if not 0, is that at which the walk ends.
	minGeneration int64
	// pending is a stack, so that the links of a round come before the targets that it has left.
	pending []Target
	isAdded map[sliceID]bool
	// unlinked has the added slices to which no links lead from a root, each with the targets of its own links.
	unlinked map[sliceID][]sliceID
	// readRanges has the moves of each ref that the walk has read last.
	readRanges map[commitlog.RefID]sequenceRange
}

type sequenceRange struct{ low, high int64 }

// Add adds those of targets that are new and needed. They precede the pending ones, in their order.
func (w *Walk) Add(targets ...Target) { w.addTargets(targets, false) }

// addTargets is Add. With isReadAhead, targets are neither roots nor links.
func (w *Walk) addTargets(targets []Target, isReadAhead bool) {
	if w.isAdded == nil {
		w.isAdded, w.unlinked, w.readRanges = map[sliceID]bool{}, map[sliceID][]sliceID{}, map[commitlog.RefID]sequenceRange{}
	}
	start := len(w.pending)
	for _, target := range targets {
		id := getSliceID(target.Address)
		if w.isNew(target) {
			w.isAdded[id], w.unlinked[id], w.pending = true, nil, append(w.pending, target)
		}
		if links, isSourceUnlinked := w.unlinked[target.source]; isSourceUnlinked {
			w.unlinked[target.source] = append(links, id)
		} else if !isReadAhead {
			w.markLinked(id)
		}
	}
	slices.Reverse(w.pending[start:])
}

// markLinked removes id from w.unlinked, with all that its links lead to.
func (w *Walk) markLinked(id sliceID) {
	links := w.unlinked[id]
	delete(w.unlinked, id)
	for _, link := range links {
		w.markLinked(link)
	}
}

// dropUnlinkedFindings removes the findings of r that have no intact copy, and that w has met only by reading ahead. A record keeps
// its broken moves, and the other server need not have their slices at all.
func (w *Walk) dropUnlinkedFindings(r *Reader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.findings = slices.DeleteFunc(r.findings, func(f finding) bool {
		_, isUnlinked := w.unlinked[getSliceID(f.address)]
		return isUnlinked && !f.hasIntactCopy
	})
}

func (w *Walk) isNew(target Target) bool {
	return !target.Address.IsZero() && !w.isAdded[getSliceID(target.Address)] && w.isNeeded(target)
}

func (w *Walk) isNeeded(target Target) bool { return w.IsNeeded == nil || w.IsNeeded(target) }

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
	newest, generations := map[commitlog.RefID]int64{}, map[commitlog.RefID]int64{}
	for _, target := range targets {
		if read := w.readRanges[target.GetRef()]; target.chainSequence > 0 && (target.Sequence < read.low || target.Sequence > read.high) {
			newest[target.GetRef()] = max(newest[target.GetRef()], target.chainSequence)
			generations[target.GetRef()] = max(generations[target.GetRef()], target.Generation)
		}
	}
	refs := slices.SortedFunc(maps.Keys(newest), commitlog.RefID.Compare)
	if len(refs) == 0 || moveCount < minMoveCount*len(refs) {
		return nil
	}
	s := cmp.Or(append(slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s.hasFailed.Load() }), r.servers[0])...)
	earlier, ranges := make([][]Target, len(refs)), make([]sequenceRange, len(refs))
	err := r.run(ctx, s, func(ctx context.Context) error {
		return replica.RunParallel(ctx, sliceutil.ListIndexes(refs), func(ctx context.Context, index int) (err error) {
			earlier[index], ranges[index], err = w.readMoves(ctx, s.member, refs[index], newest[refs[index]], generations[refs[index]], moveCount/len(refs))
			return err
		})
	})
	for index, ref := range refs {
		w.readRanges[ref] = ranges[index]
	}
	w.addTargets(slices.Concat(earlier...), true)
	return err
}

// readMoves returns up to count needed moves of ref, from maxSequence backwards, and the range that is then read without a gap.
// generation is about that of the newest.
func (w *Walk) readMoves(ctx context.Context, m *replica.Member, ref commitlog.RefID, maxSequence, generation int64, count int,
) (moves []Target, read sequenceRange, _ error) {
	previous, expectedCount := w.readRanges[ref], int64(0)
	if w.getKnownSequence != nil {
		expectedCount = min(maxSequence-w.getKnownSequence(ref), int64(count))
	}
	if w.minGeneration > 0 && expectedCount <= 0 { // Each push adds a generation.
		expectedCount = min(generation-w.minGeneration+2, int64(count), maxExpectedCount)
	}
	for move, err := range m.IterateExpectedMoves(ctx, ref, maxSequence, expectedCount) {
		if errors.Is(err, failure.ErrCorrupt) {
			break // The links lead to the same slices.
		} else if err != nil {
			return nil, previous, err
		}
		// The first move is that of a visited slice.
		target := NewTarget(ref, move)
		if move.Sequence < maxSequence && !w.isAdded[getSliceID(move.Slice)] && !w.isNeeded(target) {
			return moves, sequenceRange{move.Sequence, maxSequence}, nil
		} else if move.Sequence <= previous.high && maxSequence > previous.high {
			return moves, sequenceRange{previous.low, maxSequence}, nil
		}
		moves = append(moves, target)
		if len(moves) > count || !w.isNeeded(Target{Link: slice.Link{Commit: move.Previous}}) {
			return moves, sequenceRange{move.Sequence, maxSequence}, nil
		}
	}
	return moves, sequenceRange{0, maxSequence}, nil
}

// takeWithEarlierMoves returns the next round, after AddEarlierMoves for its targets.
func (w *Walk) takeWithEarlierMoves(ctx context.Context, r *Reader, moveCount int) ([]Target, error) {
	round := w.TakeRound(maxRoundCount)
	err := w.AddEarlierMoves(ctx, r, round, moveCount)
	w.Restore(round)
	return w.TakeRound(maxRoundCount), err
}

// Package timeline finds the head that a branch had at a date, from its moves in the servers' length records.
// It does no I/O.
//
// Only the order of a record is certain. Any clock may be wrong, so a move has an interval of possible times,
// and a record may lack moves that the other server or an earlier disk had. The result is therefore a set of
// candidates, and is an answer only if it has one member.
package timeline

import (
	"cmp"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// Move is a point in a record from which the branch has Head.
type Move struct {
	// Head equals that of the previous move if this one only delimits a gap.
	Head object.Hash
	// SampleIndex is the index in Record.Samples of the move's time.
	SampleIndex int
	// DelayIndex, if not 0, is the index of a later sample, up to which the move's entry may have been in transit.
	DelayIndex int
	// Original, if not nil, has the times of the push that the move repeats from the other server.
	Original *ClockSample
	// OriginalDelay bounds the seconds for which the entry of that push may have been in transit.
	OriginalDelay int64
	// FollowsGap is set if the record may lack moves between the previous move and this one.
	FollowsGap bool
	// LostHead, if not zero, is an earlier head of the branch that Head does not descend from.
	LostHead object.Hash
}

// Record is what one server shows about a branch.
type Record struct {
	// Samples are in record order. The last one is the reader's own, which it took after the others.
	Samples []ClockSample
	Moves   []Move
}

// IsAncestorFunc reports whether ancestor equals descendant or is one of its ancestors. Neither is zero.
type IsAncestorFunc func(ancestor, descendant object.Hash) bool

// containsCommit extends f to the zero hash of an absent branch, which every head contains.
func (f IsAncestorFunc) containsCommit(head, commit object.Hash) bool {
	return commit.IsZero() || commit == head || (!head.IsZero() && f(commit, head))
}

// Candidates are the heads that a branch may have had at a date.
type Candidates struct {
	// Heads is not empty, and is ordered from old to new. The zero hash means that the branch did not exist.
	Heads []object.Hash
	// HasGap is set if the branch may also have had a head that no record shows. AfterGap is then the
	// next head that a record does show.
	HasGap   bool
	AfterGap object.Hash
	// IsSplit is set if the servers had diverged.
	IsSplit bool
}

// IsCertain reports whether Heads[0] is the only possibility.
func (c Candidates) IsCertain() bool { return len(c.Heads) == 1 && !c.HasGap }

// BoundCurrentTime returns the interval of the time at which records were read. It is the reader's own time
// if a server agrees with that.
func BoundCurrentTime(records []Record) Interval {
	bounds := NewInstant(records[0].getOwnSample().ClientTime)
	for _, record := range records {
		switch own := record.getOwnSample(); {
		case own.isAgreed():
			return NewInstant(own.ClientTime)
		case own.Source != Unknown:
			bounds = bounds.Extend(own.ServerTime).Extend(own.ServerTime + 1)
		case len(record.Samples) > 1:
			// Only the newest entry shows that the reader's clock is not ahead.
			bounds = bounds.Extend(boundTimes(record.Samples)[len(record.Samples)-2].Earliest)
		}
	}
	return bounds
}

func (r Record) getOwnSample() ClockSample { return r.Samples[len(r.Samples)-1] }

// FindCandidates returns the heads that the branch may have had during date, from one record or from the two
// of a pair. As in a fetch, the head of a pair is the newer one of its servers.
func FindCandidates(records []Record, date Interval, isAncestor IsAncestorFunc) Candidates {
	first := newEstimate(records[0], date, isAncestor)
	if len(records) == 1 {
		return first.Candidates
	}
	both := [2]estimate{first, newEstimate(records[1], date, isAncestor)}
	for index, own := range both {
		if own.IsCertain() && own.prevailsOver(both[1-index], isAncestor) {
			return own.Candidates
		}
	}
	one, other := both[0].Heads[0], both[1].Heads[0]
	combined := Candidates{
		HasGap:   both[0].HasGap || both[1].HasGap,
		AfterGap: cmp.Or(both[0].AfterGap, both[1].AfterGap),
		IsSplit:  !isAncestor.containsCommit(one, other) && !isAncestor.containsCommit(other, one),
	}
	isListed := map[object.Hash]bool{}
	for _, head := range slices.Concat(both[0].Heads, both[1].Heads) {
		if !isListed[head] {
			isListed[head] = true
			combined.Heads = append(combined.Heads, head)
		}
	}
	return combined
}

// estimate holds the candidates that one record gives.
type estimate struct {
	Candidates
	record Record
}

func newEstimate(record Record, date Interval, isAncestor IsAncestorFunc) estimate {
	return estimate{record.findCandidates(date, isAncestor), record}
}

// prevailsOver reports whether the only candidate of e was the pair's head, whichever of its candidates the
// other server had.
func (e estimate) prevailsOver(other estimate, isAncestor IsAncestorFunc) bool {
	head := e.Heads[0]
	if other.Heads[0] != head && !e.hasBetterTime(other, head) {
		return false // the move to head may have come after the date
	}
	if isAncestor.containsCommit(head, other.Heads[len(other.Heads)-1]) {
		return true
	}
	// The other server's next move may be a push that reached both, and that e shows to be after the date.
	index := slices.Index(other.Heads, head)
	next, found := e.record.findNextMove(head)
	return index >= 0 && found && next.Head == other.Heads[index+1] && !next.FollowsGap &&
		e.hasBetterTime(other, next.Head)
}

// hasBetterTime reports whether e's time of the move to head holds even if other contradicts it: because the
// server's clock was compared, or because other lacks the original move.
func (e estimate) hasBetterTime(other estimate, head object.Hash) bool {
	move, found := e.record.findMove(head)
	otherMove, isInOther := other.record.findMove(head)
	if move.Original != nil && otherMove.DelayIndex != 0 {
		return false // an entry that an earlier release has replayed has only the earliest time
	}
	return found && (e.record.Samples[move.SampleIndex].Source != Unknown || !isInOther || otherMove.FollowsGap)
}

// findMove returns the move that set head.
func (r Record) findMove(head object.Hash) (move Move, found bool) {
	if index := slices.IndexFunc(r.Moves, func(move Move) bool { return move.Head == head }); index >= 0 {
		return r.Moves[index], true
	}
	return Move{}, false
}

// findNextMove returns the move that replaced head.
func (r Record) findNextMove(head object.Hash) (next Move, found bool) {
	for index, move := range r.Moves {
		if r.GetHead(index) == head && move.Head != head {
			return move, true
		}
	}
	return Move{}, false
}

// GetHead returns the head after the first moveCount moves.
func (r Record) GetHead(moveCount int) object.Hash {
	if moveCount == 0 {
		return object.Hash{}
	}
	return r.Moves[moveCount-1].Head
}

// boundMoveTimes returns the interval in which each of r.Moves really happened.
func (r Record) boundMoveTimes() []Interval {
	// The original pushes are in order among themselves, but not with r.Samples.
	var originals []ClockSample
	for _, move := range r.Moves {
		if move.Original != nil {
			originals = append(originals, *move.Original)
		}
	}
	sampleTimes, originalTimes := boundTimes(r.Samples), boundTimes(append(originals, r.getOwnSample()))
	times := make([]Interval, len(r.Moves))
	originalIndex, nextOriginal := len(originals), NewInstant(unbounded.Latest)
	for index, move := range slices.Backward(r.Moves) {
		times[index] = sampleTimes[move.SampleIndex]
		if move.DelayIndex != 0 {
			times[index] = times[index].Extend(sampleTimes[move.DelayIndex].Latest)
		}
		if move.Original != nil {
			originalIndex--
			original := originalTimes[originalIndex]
			if move.OriginalDelay > 0 && original.Latest < times[index].Latest { // the push has arrived before its copy
				original.Latest += min(move.OriginalDelay, times[index].Latest-original.Latest)
			}
			times[index], nextOriginal = original, original
		} else if move.FollowsGap || move.Head == r.GetHead(index) {
			// The time of this entry is only an upper bound, and so is that of the next push.
			times[index] = Interval{min(times[index].Earliest, nextOriginal.Earliest), min(times[index].Latest, nextOriginal.Latest)}
		}
	}
	return times
}

func (r Record) findCandidates(date Interval, isAncestor IsAncestorFunc) (candidates Candidates) {
	times := r.boundMoveTimes()
	// Between minCount and maxCount moves precede the date.
	minCount, maxCount := len(r.Moves), 0
	var lostHeadIndexes []int
	for index, move := range r.Moves {
		if times[index].Latest > date.Earliest {
			minCount = min(minCount, index)
		}
		if times[index].Earliest <= date.Latest {
			maxCount = index + 1
		}
		if !move.LostHead.IsZero() {
			lostHeadIndexes = append(lostHeadIndexes, index)
		}
	}
	for count := minCount; count <= maxCount; count++ {
		candidates.Heads = append(candidates.Heads, r.GetHead(count))
		if count < len(r.Moves) && r.Moves[count].FollowsGap {
			candidates.HasGap, candidates.AfterGap = true, r.findHeadAfterGap(count)
		}
	}
	candidates.Heads = slices.Compact(candidates.Heads)
	for _, index := range lostHeadIndexes {
		lostHead := r.Moves[index].LostHead
		if candidates.IsCertain() && index >= minCount && r.isForkPoint(candidates.Heads[0], lostHead, isAncestor) {
			candidates.HasGap, candidates.AfterGap = true, lostHead
		}
	}
	return candidates
}

// findHeadAfterGap returns the head at the end of the gap that follows the first moveCount moves.
func (r Record) findHeadAfterGap(moveCount int) object.Hash {
	head := r.GetHead(moveCount)
	for _, move := range r.Moves[moveCount:] {
		if !move.FollowsGap {
			break
		}
		head = move.Head
	}
	return head
}

// isForkPoint reports whether head is the newest head in r that lostHead descends from. The moves that led to
// lostHead then followed it.
func (r Record) isForkPoint(head, lostHead object.Hash, isAncestor IsAncestorFunc) bool {
	next, found := r.findNextMove(head)
	return isAncestor.containsCommit(lostHead, head) && (!found || !isAncestor.containsCommit(lostHead, next.Head))
}

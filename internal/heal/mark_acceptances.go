package heal

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// An acceptance records that the loss of a marked head was accepted. A member gets it only after the release of that mark. So a mark
// precedes each acceptance that its member lacks, as after a restore. It follows those that its member has: the head was saved again.

// acceptanceSet has marks with IsAcceptance.
type acceptanceSet map[commitlog.Mark]bool

// listMissingFrom returns the elements of s that other lacks, in order.
func (s acceptanceSet) listMissingFrom(other acceptanceSet) []commitlog.Mark {
	sorted := slices.SortedFunc(maps.Keys(s), func(a, b commitlog.Mark) int { return bytes.Compare(a.Encode(), b.Encode()) })
	return slices.DeleteFunc(sorted, func(acceptance commitlog.Mark) bool { return other[acceptance] })
}

// addAcceptance accepts the loss of mark. The next write gives the acceptance to every member.
func (u *markUpdate) addAcceptance(mark commitlog.Mark) {
	u.acceptances[mark.NewAcceptance(u.session.GenerateID())] = true
}

// readDiscardedHeads precedes the read of the marks, and sets u.discardedHeads.
func (u *markUpdate) readDiscardedHeads(ctx context.Context) error {
	u.discardedHeads = markSet{}
	return u.runOn(ctx, u.members[:1], func(ctx context.Context, m *replica.Member) error {
		absent, err := catchup.ReadAbsent(ctx, m)
		for _, entry := range absent.ListEntries() {
			if entry.Ref != "" {
				u.discardedHeads.apply(commitlog.Mark{Ref: commitlog.GetRefID(entry.Ref), Head: entry.Commit})
			}
		}
		return err
	})
}

// acceptDiscardedHeads follows the update of refs, which are sorted. It adds an acceptance for each head that was discarded from one
// of them without a mark, or by release 0.5. `absent` would otherwise excuse the mark of the push that restores that head.
func (u *markUpdate) acceptDiscardedHeads(ctx context.Context, refs []commitlog.RefID) error {
	for acceptance := range u.acceptances {
		delete(u.discardedHeads, getMarkKey(acceptance))
	}
	for _, discarded := range u.discardedHeads.listSorted() {
		if _, isUpdated := slices.BinarySearchFunc(refs, discarded.Ref, commitlog.RefID.Compare); !isUpdated {
			continue
		}
		var isPending atomic.Bool
		if err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) error {
			hasMoved, err := hasMovedFrom(ctx, m, discarded)
			isPending.CompareAndSwap(false, !hasMoved)
			return err
		}); err != nil {
			return err
		} else if !isPending.Load() { // Otherwise the head still has its first mark, which an interrupted acceptance must release.
			u.addAcceptance(discarded)
		}
	}
	return nil
}

// hasMovedFrom reports whether the record of mark.Ref on m has another head than mark, or has recently left and regained that one.
func hasMovedFrom(ctx context.Context, m *replica.Member, mark commitlog.Mark) (bool, error) {
	if m.GetCachedRecord(mark.Ref).GetMove().Head != mark.Head {
		return true, nil
	}
	moveCount := 0
	for move, err := range m.IterateMoves(ctx, mark.Ref, math.MaxInt64) {
		if moveCount++; err != nil || moveCount > maxComparedMoveCount {
			return false, err
		} else if move.Head != mark.Head && move.Previous == slice.Abbreviate(mark.Head) {
			return true, nil
		}
	}
	return false, nil
}

// compareWithAcceptances returns the marks of the members that have an acceptance. outdated are those that precede one on each member
// that has them, and renewed are the others.
func (a *markAudit) compareWithAcceptances() (outdated, renewed markSet) {
	outdated, renewed = markSet{}, markSet{}
	for _, server := range a.servers {
		if server == nil {
			continue
		}
		held, earlier := markSet{}, markSet{}
		for acceptance := range a.acceptances {
			key := getMarkKey(acceptance)
			if mark, isHeld := server.marks[key]; isHeld && server.acceptances[acceptance] {
				held[key] = mark
			} else if isHeld {
				earlier[key] = mark
			}
		}
		held.removeAll(earlier)
		maps.Copy(outdated, earlier)
		maps.Copy(renewed, held)
	}
	outdated.removeAll(renewed)
	return outdated, renewed
}

func (s markSet) hasMark(mark commitlog.Mark) bool {
	_, found := s[getMarkKey(mark)]
	return found
}

func (s markSet) removeAll(other markSet) {
	maps.DeleteFunc(s, func(_ markKey, mark commitlog.Mark) bool { return other.hasMark(mark) })
}

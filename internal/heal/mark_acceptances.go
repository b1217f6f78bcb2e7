package heal

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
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
	discarded := u.discardedHeads.listSorted()
	for _, ref := range listMarkedRefs(discarded) {
		if _, isUpdated := slices.BinarySearchFunc(refs, ref, commitlog.RefID.Compare); !isUpdated {
			continue
		}
		var formerHeads [2]map[object.Hash]bool
		if err := u.runOn(ctx, u.members, func(ctx context.Context, m *replica.Member) (err error) {
			formerHeads[m.GetIndex()], err = readFormerHeads(ctx, m, ref)
			return err
		}); err != nil {
			return err
		}
		for _, mark := range discarded {
			// The line precedes the move, and an interrupted `--accept-loss` must still release the first mark.
			isPending := slices.ContainsFunc(u.members, func(m *replica.Member) bool {
				return m.GetCachedRecord(ref).GetMove().Head == mark.Head && !formerHeads[m.GetIndex()][mark.Head]
			})
			if mark.Ref == ref && !isPending && (formerHeads[0][mark.Head] || formerHeads[1][mark.Head]) {
				u.addAcceptance(mark)
			}
		}
	}
	return nil
}

// readFormerHeads returns the heads that the last maxComparedMoveCount moves of ref on m have replaced.
func readFormerHeads(ctx context.Context, m *replica.Member, ref commitlog.RefID) (map[object.Hash]bool, error) {
	isFormer, moveCount := map[object.Hash]bool{}, 0
	var next commitlog.Move
	for move, err := range m.IterateMoves(ctx, ref, math.MaxInt64) {
		if err != nil || moveCount > maxComparedMoveCount {
			return isFormer, err
		} else if moveCount > 0 && move.Head != next.Head {
			isFormer[move.Head] = true
		}
		next, moveCount = move, moveCount+1
	}
	return isFormer, nil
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

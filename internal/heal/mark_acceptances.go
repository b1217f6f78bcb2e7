package heal

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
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

package commitlog

import (
	"cmp"
	"slices"
)

// MaxLossCount bounds Snapshot.Losses, since a snapshot must fit in a frame.
const MaxLossCount = 500

// AddLoss appends loss to s.Losses. At MaxLossCount it removes another: the first loss bounds the others, and one without an intact
// peer matters most.
func (s *Snapshot) AddLoss(loss Loss) {
	if len(s.Losses) >= MaxLossCount {
		index := 1 + max(0, slices.IndexFunc(s.Losses[1:], func(loss Loss) bool { return loss.HadIntactPeer }))
		s.Losses = slices.Delete(s.Losses, index, index+1)
	}
	s.Losses = append(s.Losses, loss)
}

// AddUnhealedLosses appends the losses of other that had no intact peer, and that s lacks.
func (s *Snapshot) AddUnhealedLosses(other Snapshot) {
	for _, loss := range other.listLossesMissingFrom(*s) {
		if !loss.HadIntactPeer {
			s.AddLoss(loss)
		}
	}
}

// HasUnhealedLoss reports whether every member may have lost a saved push.
func (s Snapshot) HasUnhealedLoss() bool {
	return slices.ContainsFunc(s.Losses, func(loss Loss) bool { return !loss.HadIntactPeer })
}

func (s Snapshot) listLossesMissingFrom(other Snapshot) []Loss {
	return slices.DeleteFunc(slices.Clone(s.Losses), func(loss Loss) bool { return slices.Contains(other.Losses, loss) })
}

// Supersedes reports whether s is newer than other, although a restore of every member may lie between them. Such a restore forks the
// history of the snapshots, and Compare orders only those of one fork. The later fork begins with a loss without an intact peer, which
// follows every loss that only the abandoned one has.
func (s Snapshot) Supersedes(other Snapshot) bool {
	if isLater := s.hasRestoreAfter(other); isLater || other.hasRestoreAfter(s) {
		return isLater
	}
	return s.Compare(other) > 0
}

func (s Snapshot) hasRestoreAfter(other Snapshot) bool {
	abandoned := other.listLossesMissingFrom(s)
	return slices.ContainsFunc(s.listLossesMissingFrom(other), func(restore Loss) bool {
		return !restore.HadIntactPeer && !slices.ContainsFunc(abandoned, func(loss Loss) bool {
			return cmp.Or(cmp.Compare(loss.UnixTime, restore.UnixTime), cmp.Compare(loss.Order, restore.Order)) >= 0
		})
	})
}

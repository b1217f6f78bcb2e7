package remote

import (
	"context"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/timeline"
)

// An entry is dated before its append, which a stalled link can delay. A delay marker is a commit entry without slices or
// updates, with the push ID of such an entry. Its time is the latest at which that entry can have arrived.
const delayAuthorPrefix = "(delayed) "

// IsDelayMarker reports whether record is a delay marker.
func IsDelayMarker(record *lengthlog.Record) bool {
	return len(record.Updates) == 0 && strings.HasPrefix(record.Author, delayAuthorPrefix)
}

// reportDelay follows the read-back of entry. It appends a delay marker if the entry may have arrived more than
// timeline.MaxSkew after its time. The entry has its effect anyway, so only a data loss is an error.
func (s *Server) reportDelay(ctx context.Context, entry lengthlog.Entry) error {
	if s.GetClientTime().Unix()-entry.Time <= timeline.MaxSkew {
		return nil
	}
	marker := s.NewEntry(lengthlog.Entry{Push: entry.Push, Author: delayAuthorPrefix + entry.Author})
	err := s.confirmFence(ctx, marker.Epoch)
	if err == nil {
		err = s.SendCommitEntry(ctx, marker)
	}
	if err != nil && !IsLoss(err) {
		s.Warnf("the push may be dated %d s too early: %v", s.GetClientTime().Unix()-entry.Time, err)
		return nil
	}
	return err
}

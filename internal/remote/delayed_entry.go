package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// An entry is dated before its append, which a stalled link can delay. A delay marker is a commit entry without slices or
// updates, with the push ID of such an entry. It states that entry as durable, so its time bounds the arrival (ArrivalTracker).
const delayAuthorPrefix = "(delayed) "

// reportDelay follows the read-back of entry. It appends a delay marker for it. The entry has its effect anyway, so only a
// data loss is an error.
func (s *Server) reportDelay(ctx context.Context, entry lengthlog.Entry) error {
	marker := s.NewEntry(lengthlog.Entry{Push: entry.Push, Author: delayAuthorPrefix + entry.Author})
	err := s.confirmFence(ctx, marker.Epoch)
	if err == nil {
		err = s.SendCommitEntry(ctx, marker)
	}
	if err != nil && !IsLoss(err) {
		s.Warnf("the time of the push stays uncertain until a later one: %v", err)
		return nil
	}
	return err
}

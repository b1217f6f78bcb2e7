package offers

import (
	"context"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// reservation makes the other writers treat a sync that merges in its own branch as a leader that has lost a race. Syncs wait behind its
// offer, which none merges because no other has its rules digest, and plain pushes wait after its receipts.
type reservation struct {
	sentOffer
	// leaderID is that of the heartbeats.
	leaderID       codec.ID
	stopHeartbeats context.CancelFunc
}

// ReserveBranch implements backend.BranchSync. A failure only leaves the race open.
func (s *Sync) ReserveBranch(ctx context.Context) {
	if s.reservation == nil {
		if s.upload.Head.IsZero() {
			return
		} else if s.rulesDigest = s.session.GenerateID(); !s.sendOffer(ctx) {
			return
		}
		r := &reservation{sentOffer: s.sent[len(s.sent)-1], leaderID: s.session.GenerateID()}
		files, path, heartbeat := r.queue.member.Files, r.queue.path, commitlog.Item{Kind: commitlog.ItemHeartbeat, ID: r.leaderID}.Encode()
		heartbeatContext, cancel := context.WithCancel(ctx)
		s.reservation, r.stopHeartbeats = r, cancel
		s.tasks.Go(func() {
			for err := error(nil); err == nil; err = reliable.Sleep(heartbeatContext, heartbeatInterval) {
				files.AppendUnsynced(path, heartbeat)
			}
		})
	}
	// Any other leader's receipt ends the effect of this one, so each round has its own.
	if q := s.reservation.queue; q.member.GetError() == nil {
		_ = s.sendItem(ctx, q, &commitlog.Item{Kind: commitlog.ItemReceipt, ID: s.session.GenerateID(), Scope: s.scope})
	}
}

// ReleaseBranch implements backend.BranchSync. Without its receipt, the others continue once they have missed the heartbeats.
func (s *Sync) ReleaseBranch(ctx context.Context) {
	r := s.reservation
	if r == nil {
		return
	}
	r.stopHeartbeats()
	if s.reservation = nil; r.queue.member.GetError() == nil && ctx.Err() == nil {
		_ = s.sendItem(ctx, r.queue, &commitlog.Item{Kind: commitlog.ItemReceipt, ID: r.leaderID, Scope: s.scope, Rejected: []codec.ID{r.id}})
	}
}

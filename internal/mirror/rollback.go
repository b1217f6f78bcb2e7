package mirror

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// connectPeers lets a rollback on either server of a pair record its seal on the other.
func (s *Session) connectPeers() {
	for _, m := range s.Members {
		peer := s.GetPeer(m)
		if peer == nil {
			continue
		}
		m.RecordOnPeer = func(ctx context.Context, position lengthlog.Position) error {
			if err := peer.GetError(); err != nil {
				return err
			}
			return s.RunMonitored(ctx, peer, func(ctx context.Context, peer *Member) error {
				return peer.RecordPeerPosition(ctx, m.GetFormat(), position)
			})
		}
	}
}

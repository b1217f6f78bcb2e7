package mirror

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// connectPeers lets a rollback on either server of a pair note its seal on the other.
func (s *Session) connectPeers() {
	for _, m := range s.members {
		peer := s.getPeer(m)
		if peer == nil {
			continue
		}
		m.NoteOnPeer = func(ctx context.Context, position lengthlog.Position) error {
			if err := peer.getError(); err != nil {
				return err
			}
			return s.runMonitored(ctx, peer, func(ctx context.Context, peer *member) error {
				return peer.NotePeerPosition(ctx, m.GetFormat(), position)
			})
		}
	}
}

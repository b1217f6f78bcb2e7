package mirror

import (
	"context"

	"github.com/cuvela/bkv/internal/transport/reliable"
)

const pingPath = "format"

type extendedSilenceKey struct{}

// WithExtendedSilence returns a context in which an unresponsive server times out later. It is for an operation that
// needs only that server.
func WithExtendedSilence(ctx context.Context) context.Context {
	return context.WithValue(ctx, extendedSilenceKey{}, true)
}

// RunMonitored runs step, and cancels it if m is unresponsive while the other server answers. It is safe
// for concurrent use.
func (s *Session) RunMonitored(ctx context.Context, m *Member, step func(context.Context, *Member) error) error {
	peer := s.GetPeer(m)
	if peer == nil {
		return step(ctx, m)
	}
	monitor := reliable.Monitor{
		Server:         m.Client,
		Peer:           peer.Client,
		PingPath:       pingPath,
		IsExtended:     ctx.Value(extendedSilenceKey{}) != nil,
		HasPeerFailed:  func() bool { return peer.GetError() != nil },
		IsUsedByOthers: peer.NewPairActivityCheck(),
	}
	return monitor.Run(ctx, func(ctx context.Context) error { return step(ctx, m) })
}

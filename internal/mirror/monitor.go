package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// A server is given up before the retry timeout only if the other one answers meanwhile, which shows
// that this machine and its link work. The silence that counts depends on what is known of it.
const (
	// refusedSilence applies while it refuses connections.
	refusedSilence = 250 * time.Millisecond
	// unconnectedSilence applies until it has shown any sign in this session, connectedSilence until it
	// has answered a request, and laterSilence afterwards.
	unconnectedSilence = 500 * time.Millisecond
	connectedSilence   = 800 * time.Millisecond
	laterSilence       = 3 * time.Second
	// unknownSilence applies if its latency has never been measured, if it is all that is awaited, or if
	// every ping waits behind one connection, which a busy sshd can leave unanswered for seconds.
	unknownSilence = 5 * time.Second
	// latencyFactor raises each of them on a slow link or a busy machine.
	latencyFactor = 6

	maxMonitorStep    = 125 * time.Millisecond
	minPeerReplyCount = 4
	pingPath          = "format"
)

type extendedSilenceKey struct{}

// withExtendedSilence marks an operation that has nothing to do but wait for a silent server.
func withExtendedSilence(ctx context.Context) context.Context {
	return context.WithValue(ctx, extendedSilenceKey{}, true)
}

// runMonitored runs step, and cancels it if m is silent while the other server answers. It is safe
// for concurrent use.
func (s *Session) runMonitored(ctx context.Context, m *member, step func(context.Context, *member) error) error {
	peer := s.getPeer(m)
	if peer == nil {
		return step(ctx, m)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitors sync.WaitGroup
	defer monitors.Wait()
	defer cancel(nil)
	monitors.Go(func() { cancel(waitForSilence(ctx, m, peer, &monitors)) })
	err := step(ctx, m)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func getSilenceLimit(ctx context.Context, m, other *member) time.Duration {
	own, peer := m.Client.GetTiming(), other.Client.GetTiming()
	limit, loadFactor := laterSilence, time.Duration(latencyFactor)
	switch {
	case own.RefusalCount > 0:
		return refusedSilence
	case ctx.Value(extendedSilenceKey{}) != nil || m.Client.IsSerial() || (!own.HasReplied() && own.ExpectedLatency == 0):
		limit = unknownSilence
	case own.LastSign.IsZero():
		limit, loadFactor = unconnectedSilence, latencyFactor/2 // a busy host still accepts most connections
	case !own.HasReplied():
		limit = connectedSilence
	}
	return max(limit, latencyFactor*max(own.ExpectedLatency, own.MinLatency), loadFactor*peer.MaxLatency)
}

// waitForSilence returns the reason to give m up, or ctx's cause. It pings both servers while m is silent.
func waitForSilence(ctx context.Context, m, peer *member, pings *sync.WaitGroup) error {
	silenceStart, peerReplyCount := time.Now(), &atomic.Int64{}
	var isPinging atomic.Bool
	for {
		limit := getSilenceLimit(ctx, m, peer)
		if err := reliable.Sleep(ctx, min(limit/8, maxMonitorStep)); err != nil {
			return err
		}
		timing := m.Client.GetTiming()
		if timing.LastSign.After(silenceStart) {
			silenceStart, peerReplyCount = timing.LastSign, &atomic.Int64{}
		}
		silence := time.Since(silenceStart)
		if limit = getSilenceLimit(ctx, m, peer); silence < min(limit/3, laterSilence) || peer.getError() != nil {
			continue
		}
		if silence >= limit && peerReplyCount.Load() >= minPeerReplyCount {
			if timing.RefusalCount > 0 {
				return failure.Errorf(failure.ErrUnreachable, "cannot connect")
			}
			return failure.Errorf(failure.ErrUnreachable, "no reply for %s, while the other server answers", silence.Round(time.Millisecond))
		}
		// One ping of the peer at a time, and one of m for each of its replies: if both are overloaded,
		// pings must not add to the load.
		if replyCount := peerReplyCount; isPinging.CompareAndSwap(false, true) {
			pings.Go(func() {
				pingContext, cancel := context.WithTimeout(ctx, limit)
				defer cancel()
				hasReplied := peer.Client.Ping(pingContext, pingPath)
				if isPinging.Store(false); hasReplied {
					replyCount.Add(1)
					m.Client.Ping(ctx, pingPath)
				}
			})
		}
	}
}

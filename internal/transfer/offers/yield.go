package offers

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// A push yields to a leader that has lost its last race for up to maxYieldDuration, unless that is silent for yieldSilenceTimeout.
	maxYieldDuration    = 30 * time.Second
	yieldSilenceTimeout = 3 * time.Second
	// yieldWindowSize holds the heartbeats of about 90 s.
	yieldWindowSize = 8 << 10
)

// Push is a push outside any sync. That of one branch first waits for a leader that has lost a race, since a lab that pushes
// faster than the leader can merge would starve it. That costs a stat in round trip 1, and a read if the offers file has changed.
func Push(ctx context.Context, session *replica.Session, pusher *push.Pusher, request backend.PushRequest) (backend.PushResult, error) {
	if len(request.Heads) != 1 || backend.IsTag(request.Heads[0].Name) || request.IsRecovery || session.Config.Files == nil {
		return pusher.Push(ctx, request)
	}
	s := New(session, pusher, request.Heads[0].Name, nil)
	var mutex sync.Mutex
	var queues []*queue
	readQueue := func(ctx context.Context, m *replica.Member) error {
		q, err := openQueue(ctx, m, s.fileName)
		if index := m.GetIndex(); err == nil && index >= 0 && q.initialSize != s.previous.PushSizes[index] {
			if q.reset(max(0, q.initialSize-yieldWindowSize)); s.updateQueue(ctx, q, nil) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				queues = append(queues, q)
			}
		}
		return nil // the other requests decide whether m has failed
	}
	yield := func() bool {
		mutex.Lock()
		read := slices.Clone(queues)
		queues = nil
		mutex.Unlock()
		for _, q := range read {
			s.waitForLeader(ctx, q)
			if index := q.member.GetIndex(); index >= 0 {
				mutex.Lock()
				s.stored.PushSizes[index] = q.extent.GetEnd()
				mutex.Unlock()
			}
		}
		return true
	}
	result, err := pusher.Run(ctx, push.Request{PushRequest: request, FirstStep: readQueue, MayCommit: yield})
	s.saveState()
	return result.PushResult, err
}

// waitForLeader polls q for as long as a push yields.
func (s *Sync) waitForLeader(ctx context.Context, q *queue) {
	ctx, cancel := context.WithTimeout(ctx, maxYieldDuration)
	defer cancel()
	// A rival of a successful leader has lost a race too, and has then ended.
	isStarving := func() bool {
		return q.hasLostRace && (q.hasLeader() || slices.ContainsFunc(q.offers, (*offer).isPending))
	}
	for lastActivity := time.Now(); isStarving() && time.Since(lastActivity) < yieldSilenceTimeout; {
		activityCount := q.activityCount
		if reliable.Sleep(ctx, heartbeatInterval) != nil || q.member.RunMonitored(ctx, func(ctx context.Context, _ *replica.Member) error {
			return s.updateQueue(ctx, q, nil)
		}) != nil {
			return
		} else if q.activityCount != activityCount {
			lastActivity = time.Now()
		}
	}
}

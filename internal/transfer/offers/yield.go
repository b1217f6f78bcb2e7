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

// Push is a push outside any sync. It first waits for each leader of its branches that has lost a race, since a lab that pushes faster
// than the leader can merge would starve it. That costs a stat for each branch in round trip 1, and a read if its offers file has changed.
func Push(ctx context.Context, session *replica.Session, pusher *push.Pusher, request backend.PushRequest) (backend.PushResult, error) {
	var branches []*Sync
	for _, head := range request.Heads {
		if !backend.IsTag(head.Name) && !request.IsRecovery && session.Config.Files != nil {
			branches = append(branches, New(session, pusher, head.Name, nil))
		}
	}
	var mutex sync.Mutex
	queues := map[*Sync][]*queue{}
	readQueues := func(ctx context.Context, m *replica.Member) error {
		// The other requests decide whether m has failed.
		_ = replica.RunParallel(ctx, branches, func(ctx context.Context, s *Sync) error {
			q, err := openQueue(ctx, m, s.fileName)
			if index := m.GetIndex(); err == nil && index >= 0 && q.initialSize != s.previous.PushSizes[index] {
				if q.reset(max(0, q.initialSize-yieldWindowSize)); s.updateQueue(ctx, q, nil) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					queues[s] = append(queues[s], q)
				}
			}
			return nil
		})
		return nil
	}
	yield := func() bool {
		mutex.Lock()
		read := queues
		queues = map[*Sync][]*queue{}
		mutex.Unlock()
		ctx, cancel := context.WithTimeout(ctx, maxYieldDuration)
		defer cancel()
		for _, s := range branches {
			for _, q := range read[s] {
				s.waitForLeader(ctx, q)
				if index := q.member.GetIndex(); index >= 0 {
					mutex.Lock()
					s.stored.PushSizes[index] = q.extent.GetEnd()
					mutex.Unlock()
				}
			}
		}
		return true
	}
	result, err := pusher.Run(ctx, push.Request{PushRequest: request, FirstStep: readQueues, MayCommit: yield})
	for _, s := range branches {
		s.saveState()
	}
	return result.PushResult, err
}

// waitForLeader polls q until its leader needs no more time, or ctx ends.
func (s *Sync) waitForLeader(ctx context.Context, q *queue) {
	if time.Unix(s.session.EstimateTime(), 0).Sub(q.initialTime) > maxOfferAge && !q.initialTime.IsZero() {
		return // A leader would have sent heartbeats since.
	}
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

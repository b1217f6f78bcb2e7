package mergequeue

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/lease"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// After maxTakeoverDuration a further sync takes over, as it may have a faster link.
const maxTakeoverDuration = 30 * time.Second

const leaderPollInterval = 250 * time.Millisecond

// takeover is one attempt to replace a late leader. That leader may only have a large merge, which further leaders
// would slow down. So a takeover needs the queue's lease, unless a holder has released it without progress. That
// holder probably had a conflict, and such syncs must not run one at a time.
type takeover struct {
	releaseLease func()
	holderWait   remote.Task
	// holderWait sets one of these.
	wasReleased, hasExpired atomic.Bool
}

// tryTakeover reports whether this sync may now lead. It does not block while another one holds the lease on m.
func (q *Queue) tryTakeover(ctx context.Context, m *mirror.Member) bool {
	if t := q.takeover; t != nil && !t.hasExpired.Load() {
		return t.wasReleased.Load()
	}
	q.EndTakeover()
	t := &takeover{}
	q.takeover = t
	queueLease := lease.NewForRef(q.session, m, "takeover", push.GetOfferName(m.Server, q.name), maxTakeoverDuration)
	var isAcquired bool
	if t.releaseLease, isAcquired = queueLease.Acquire(ctx, mirror.OptionalWriteTimeout); !isAcquired {
		t.holderWait.Start(ctx, func(ctx context.Context) error {
			hasExpired := queueLease.WaitForRelease(ctx)
			t.wasReleased.Store(!hasExpired)
			t.hasExpired.Store(hasExpired)
			return nil
		})
	}
	return isAcquired
}

// cancelOnceMerged returns a context that ends once another leader has merged commit on m. Until stop has returned, the
// caller must use neither q nor the view of m.
func (q *Queue) cancelOnceMerged(ctx context.Context, m *mirror.Member, commit object.Hash) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var polling remote.Task
	if merged := q.watches[m].merged; !merged[commit] {
		polling.Start(ctx, func(ctx context.Context) error {
			for reliable.Sleep(ctx, leaderPollInterval) == nil && q.pollHead(ctx, m) == nil {
				if merged[commit] {
					cancel()
				}
			}
			return nil // the next refresh finds out for itself whether m has failed
		})
	}
	return ctx, func() {
		cancel()
		polling.Stop()
	}
}

// EndTakeover releases what WaitForMerge has acquired for Combine.
func (q *Queue) EndTakeover() {
	if q.takeover != nil {
		q.takeover.holderWait.Stop()
		q.takeover.releaseLease()
		q.takeover = nil
	}
}

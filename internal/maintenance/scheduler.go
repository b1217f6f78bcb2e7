package maintenance

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// contendedDelay lets a burst of pushes pass, so that one step covers all of it.
	contendedDelay = 1500 * time.Millisecond
	// Without requests, a loop runs its first step after about firstDelay, and then one every idlePeriod.
	firstDelay = 10 * time.Second
	idlePeriod = time.Hour
)

// addJitter returns a random duration within a third of mean, so that machines do not act in step.
func addJitter(mean time.Duration) time.Duration { return mean - mean/3 + rand.N(2*mean/3) }

// GetDelay returns how long the background step for need should wait.
func GetDelay(need backend.MaintenanceNeed) time.Duration {
	if need.IsContended {
		return addJitter(contendedDelay)
	}
	return 0
}

// Scheduler owns the background maintenance of one open repository. It is safe for concurrent use.
type Scheduler struct {
	// ctx is that of the tasks, and ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// loops maps the name of each remote that has a RunLoop to that loop's chan time.Duration of requests.
	loops sync.Map
}

// NewScheduler returns a Scheduler, which must be closed.
func NewScheduler() *Scheduler {
	ctx, cancel := context.WithCancel(context.Background())
	return &Scheduler{ctx: ctx, cancel: cancel}
}

// StartTask runs task in a goroutine after delay.
func (s *Scheduler) StartTask(delay time.Duration, task func(context.Context)) {
	s.tasks.Go(func() {
		if reliable.Sleep(s.ctx, delay) == nil {
			task(s.ctx)
		}
	})
}

// Close cancels the tasks, and waits until they have returned.
func (s *Scheduler) Close() {
	s.cancel()
	s.tasks.Wait()
}

// RunLoop calls runSteps until ctx is done: periodically, after each NotifyLoop for remoteName that admitRequest
// accepts, and again at once while runSteps reports that work remains. admitRequest runs concurrently with runSteps.
func (s *Scheduler) RunLoop(ctx context.Context, remoteName string, admitRequest, runSteps func() bool) {
	requests, admitted := make(chan time.Duration, 1), make(chan struct{}, 1)
	s.loops.Store(remoteName, requests)
	defer s.loops.CompareAndDelete(remoteName, requests)
	var admission sync.WaitGroup
	defer admission.Wait()
	admission.Go(func() {
		for ctx.Err() == nil {
			select {
			case delay := <-requests:
				if reliable.Sleep(ctx, delay) == nil && admitRequest() {
					sendUnlessFull(admitted, struct{}{})
				}
			case <-ctx.Done():
			}
		}
	})
	for period := firstDelay; ctx.Err() == nil; period = idlePeriod {
		select {
		case <-admitted:
		case <-time.After(addJitter(period)):
		case <-ctx.Done():
		}
		for hasMore := true; hasMore && ctx.Err() == nil; {
			hasMore = runSteps()
		}
	}
}

// NotifyLoop asks the RunLoop for remoteName to run a step after delay, and reports whether there is one.
func (s *Scheduler) NotifyLoop(remoteName string, delay time.Duration) bool {
	requests, found := s.loops.Load(remoteName)
	if found {
		sendUnlessFull(requests.(chan time.Duration), delay)
	}
	return found
}

func sendUnlessFull[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

package maintenance

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Without requests, a loop runs its first step after about firstDelay, and then one every idlePeriod.
	firstDelay = 10 * time.Second
	idlePeriod = time.Hour
)

// addJitter returns a random duration within a third of mean, so that machines do not act in step.
func addJitter(mean time.Duration) time.Duration { return mean - mean/3 + rand.N(2*mean/3) }

// Scheduler owns the background maintenance of one open repository. It is safe for concurrent use.
type Scheduler struct {
	// ctx is that of the tasks, and ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// loops maps the name of each remote that has a RunLoop to that loop's channel of requests.
	loops sync.Map
}

// NewScheduler returns a Scheduler, which must be closed.
func NewScheduler() *Scheduler {
	ctx, cancel := context.WithCancel(context.Background())
	return &Scheduler{ctx: ctx, cancel: cancel}
}

// StartTask runs task in a goroutine.
func (s *Scheduler) StartTask(task func(context.Context)) { s.tasks.Go(func() { task(s.ctx) }) }

// Close cancels the tasks, and waits until they have returned.
func (s *Scheduler) Close() {
	s.cancel()
	s.tasks.Wait()
}

// RunLoop calls runSteps until ctx is done: periodically, after each NotifyLoop for remoteName, and again at once while runSteps
// reports that work remains.
func (s *Scheduler) RunLoop(ctx context.Context, remoteName string, runSteps func() bool) {
	requests := make(chan struct{}, 1)
	s.loops.Store(remoteName, requests)
	defer s.loops.CompareAndDelete(remoteName, requests)
	for period := firstDelay; ctx.Err() == nil; period = idlePeriod {
		select {
		case <-requests:
		case <-time.After(addJitter(period)):
		case <-ctx.Done():
		}
		for hasMore := true; hasMore && ctx.Err() == nil; {
			hasMore = runSteps()
		}
	}
}

// NotifyLoop asks the RunLoop for remoteName to run a step, and reports whether there is one.
func (s *Scheduler) NotifyLoop(remoteName string) bool {
	requests, found := s.loops.Load(remoteName)
	if found {
		select {
		case requests.(chan struct{}) <- struct{}{}:
		default:
		}
	}
	return found
}

package store

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
)

const (
	// heartbeatInterval is how often the holder of a lock shows that it is running.
	heartbeatInterval = 2 * time.Second
	// minHeartbeatTimeout applies if a shorter timeout is requested.
	minHeartbeatTimeout = 5 * heartbeatInterval
	heartbeatSuffix     = ".heartbeat"
	// pausedHeartbeat replaces the heartbeat of one of the store's own locks once a waiter has timed out. A command makes
	// several commits, and should not wait a whole timeout for each, so later waiters only check that the heartbeat has not resumed.
	pausedHeartbeat = "paused"
)

// WaitOptions bounds the wait for a lock whose holder is paused.
type WaitOptions struct {
	// Directory names the repository in errors, and Activity says there what the holder does.
	Directory, Activity string
	// Timeout is how long the holder may write no heartbeat.
	Timeout time.Duration
}

// SetWaitOptions configures the waits for the store's own locks. It must precede concurrent use.
func (s *Store) SetWaitOptions(options WaitOptions) { s.waitOptions = options }

// LockUnlessPaused waits for the named lock, and fails with failure.ErrUnreachable if its holder is paused.
func (s *Store) LockUnlessPaused(ctx context.Context, name string, options WaitOptions) (unlock func(), _ error) {
	unlock, err := s.waitUnlessPaused(ctx, name, options, func(ctx context.Context) (func(), error) { return s.Lock(ctx, name) })
	if err != nil {
		return nil, err
	}
	return s.startHeartbeat(name, unlock), nil
}

// waitUnlessPaused calls acquire, which waits for the lock name, and cancels it once that lock's heartbeat has stopped.
func (s *Store) waitUnlessPaused(ctx context.Context, name string, options WaitOptions,
	acquire func(context.Context) (func(), error)) (unlock func(), _ error) {
	var monitor sync.WaitGroup
	waitContext, endWait := context.WithCancelCause(ctx)
	monitor.Go(func() { endWait(s.Files.waitForMissingHeartbeat(waitContext, name, options)) })
	unlock, err := acquire(waitContext)
	endWait(nil)
	monitor.Wait()
	if errors.Is(err, context.Canceled) {
		err = context.Cause(waitContext)
	}
	if err != nil {
		return nil, err
	}
	s.writeHeartbeat(name) // A queue of short holders must not look like one that is paused.
	return unlock, nil
}

// waitForMissingHeartbeat returns an error once the heartbeat of the lock name has stopped changing, or ctx is done.
func (s *Files) waitForMissingHeartbeat(ctx context.Context, name string, options WaitOptions) error {
	timeout := max(options.Timeout, minHeartbeatTimeout)
	var lastHeartbeat []byte
	var silentTime time.Duration
	for silentTime < timeout && (silentTime == 0 || string(lastHeartbeat) != pausedHeartbeat) {
		select {
		case <-time.After(heartbeatInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		silentTime += heartbeatInterval
		if heartbeat, _ := s.ReadFile(name + heartbeatSuffix); !bytes.Equal(heartbeat, lastHeartbeat) {
			lastHeartbeat, silentTime = heartbeat, 0
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "another bkv process in %s has been paused for %s during %s; "+
		"resume or end it, and try again", options.Directory, silentTime, options.Activity)
}

// writeHeartbeat is called by the holder of the lock name. An error only makes waiting commands give up.
func (s *Store) writeHeartbeat(name string) {
	_ = s.writeOwnFile(name+heartbeatSuffix, []byte(time.Now().Format(time.RFC3339Nano)))
}

// startHeartbeat writes heartbeats for the held lock name until the result is called, which then calls unlock.
func (s *Store) startHeartbeat(name string, unlock func()) func() {
	timerSlot := make(chan *time.Timer, 1) // empty during a write, and closed after the release
	timerSlot <- time.AfterFunc(heartbeatInterval, func() {
		if timer, isHeld := <-timerSlot; isHeld {
			if !s.isClosed.Load() {
				s.writeHeartbeat(name)
				timer.Reset(heartbeatInterval)
			}
			timerSlot <- timer
		}
	})
	return sync.OnceFunc(func() {
		(<-timerSlot).Stop()
		close(timerSlot)
		unlock()
	})
}

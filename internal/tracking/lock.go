package tracking

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// heartbeatInterval is how often the holder of a lock shows that it is running.
	heartbeatInterval = 2 * time.Second
	// minHeartbeatTimeout applies if the retry timeout is shorter.
	minHeartbeatTimeout = 5 * heartbeatInterval
)

// GetLockName returns the name of the store's lock that the transfers with a remote hold.
func GetLockName(remoteName string) string {
	return "remote-" + lengthlog.ComputeDigest([]byte(remoteName)).String()
}

// Lock orders the transfers of one repository with one remote, across processes.
type Lock struct {
	Store *store.Store
	// Directory names the repository in errors.
	Directory  string
	RemoteName string
	// RetryTimeout is how long the holder may be paused before Acquire fails. Zero selects the default.
	RetryTimeout time.Duration
}

// Acquire waits until the remote's other transfers have ended. It fails with failure.ErrUnreachable if one of them is
// paused: its lock cannot be taken over, since it would still move refs after it resumes.
func (l Lock) Acquire(ctx context.Context) (unlock func(), _ error) {
	return l.AcquireByName(ctx, GetLockName(l.RemoteName), fmt.Sprintf("a transfer with remote %q", l.RemoteName))
}

// AcquireByName is Acquire for any lock of the store. activity says in an error what its holder does.
func (l Lock) AcquireByName(ctx context.Context, lockName, activity string) (unlock func(), _ error) {
	heartbeatName := lockName + ".heartbeat"
	var goroutines sync.WaitGroup
	waitContext, endWait := context.WithCancelCause(ctx)
	goroutines.Go(func() { endWait(l.waitForMissingHeartbeat(waitContext, heartbeatName, activity)) })
	unlockStore, err := l.Store.Lock(waitContext, lockName)
	endWait(nil)
	goroutines.Wait()
	if errors.Is(err, context.Canceled) {
		err = context.Cause(waitContext)
	}
	if err != nil {
		return nil, err
	}
	writeHeartbeat := func() { // An error only makes waiting commands give up.
		_ = l.Store.WriteOwnFile(heartbeatName, []byte(time.Now().Format(time.RFC3339Nano)))
	}
	writeHeartbeat() // A queue of short holders must not look like one that is paused.
	holdContext, endHold := context.WithCancel(ctx)
	goroutines.Go(func() {
		for reliable.Sleep(holdContext, heartbeatInterval) == nil {
			writeHeartbeat()
		}
	})
	return func() {
		endHold()
		goroutines.Wait()
		unlockStore()
	}, nil
}

// waitForMissingHeartbeat returns an error once the file heartbeatName has stopped changing, or ctx is done.
func (l Lock) waitForMissingHeartbeat(ctx context.Context, heartbeatName, activity string) error {
	timeout := max(cmp.Or(l.RetryTimeout, remote.DefaultRetryTimeout), minHeartbeatTimeout)
	var lastHeartbeat []byte
	for silentTime := time.Duration(0); silentTime < timeout; {
		if err := reliable.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
		silentTime += heartbeatInterval
		if heartbeat, _ := l.Store.ReadFile(heartbeatName); !bytes.Equal(heartbeat, lastHeartbeat) {
			lastHeartbeat, silentTime = heartbeat, 0
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "another bkv process in %s has been paused for %s during %s; "+
		"resume or end it, and try again", l.Directory, timeout, activity)
}

package tracking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/store"
)

// GetLockName returns the name of the store's lock that the transfers with a remote hold.
func GetLockName(remoteName string) string {
	digest := sha256.Sum256([]byte(remoteName))
	return "remote-" + hex.EncodeToString(digest[:8])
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
	return l.Store.LockUnlessPaused(ctx, lockName, l.GetWaitOptions(activity))
}

// GetWaitOptions returns the options of a wait for a holder that is busy with activity.
func (l Lock) GetWaitOptions(activity string) store.WaitOptions {
	return store.WaitOptions{Directory: l.Directory, Activity: activity, Timeout: cmp.Or(l.RetryTimeout, backend.DefaultRetryTimeout)}
}

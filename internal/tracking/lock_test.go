package tracking_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestTransferWaitsOnlyForARunningHolderOfTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := MustReturn(bkv.Init("/lab", WithFileSystem(bkv.Options{}, vfs.NewMemory())))
		defer r.Close()
		lock := tracking.Lock{Store: GetStore(r).Store, RemoteName: bkv.DefaultRemote}
		time.AfterFunc(5*time.Minute, MustReturn(lock.Acquire(t.Context())))
		unlock, err := lock.Acquire(t.Context())
		if err != nil {
			t.Fatalf("Acquire behind a running transfer returned %v", err)
		}
		unlock()

		defer MustReturn(GetStore(r).Lock(t.Context(), tracking.GetLockName(bkv.DefaultRemote)))() // This holder has no heartbeat.
		if _, err := lock.Acquire(t.Context()); !errors.Is(err, bkv.ErrUnreachable) {
			t.Errorf("Acquire behind a paused transfer returned %v, expected %v", err, bkv.ErrUnreachable)
		}
	})
}

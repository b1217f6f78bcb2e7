package bkv

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestTransferWaitsOnlyForARunningHolderOfTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := mustReturn(Init("/lab", Options{fileSystem: vfs.NewMemory()}))
		defer r.Close()
		time.AfterFunc(5*time.Minute, mustReturn(r.lockRemote(t.Context(), DefaultRemote)))
		unlock, err := r.lockRemote(t.Context(), DefaultRemote)
		if err != nil {
			t.Fatalf("lockRemote behind a running transfer returned %v", err)
		}
		unlock()

		defer mustReturn(r.store.Lock(t.Context(), tracking.GetLockName(DefaultRemote)))() // This holder has no heartbeat.
		if _, err := r.lockRemote(t.Context(), DefaultRemote); !errors.Is(err, ErrUnreachable) {
			t.Errorf("lockRemote behind a paused transfer returned %v, expected %v", err, ErrUnreachable)
		}
	})
}

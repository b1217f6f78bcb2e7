package recovery_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
)

// A rollback of a disk snapshot keeps the identity, so an entry of a later epoch still reaches it.
func TestLateEntryOnAnOldBackupLeavesTheOtherServerInService(t *testing.T) {
	t.Parallel()
	for _, paddingSize := range []int{0, 1 << 16} {
		t.Run(fmt.Sprint("padding ", paddingSize), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			var lastEntry atomic.Pointer[[]byte]
			lab := servers.WithAppendHook(0, func(path string, data []byte) error {
				if IsEntryAppend(path, data) {
					lastEntry.Store(&data)
				}
				return nil
			}).CloneFrom()
			SaveNewCommit(t, lab, "first")
			backup := servers.BackUp(0)
			expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil) // It starts new epochs.
			SaveNewCommit(t, lab, "second")
			servers.ReplaceDisk(0, backup)
			editFiles(servers, 0, recordsPattern, func(data []byte) []byte {
				return append(append(data, strings.Repeat(" ", paddingSize)...), *lastEntry.Load()...)
			})

			if first, second := servers.GetHealth(0), servers.GetHealth(1); first != bkv.ServerLost || second != bkv.ServerHealthy {
				t.Fatalf("health = %q and %q, expected %q and %q", first, second, bkv.ServerLost, bkv.ServerHealthy)
			}
			PushPartially(t, lab, "after")
			servers.RunMaintenanceStep()
			servers.ExpectIntact(lab)
		})
	}
}

// pushAcrossARestore saves a push whose append stops halfway. A disk snapshot is taken, runDelayed lets another clone roll the append back,
// and the snapshot is restored without the seal. The truncate arrives after the push has ended. It returns the result of a verify.
func pushAcrossARestore(t *testing.T, servers *Remote, runDelayed func(rollBack func())) (*bkv.Repository, error) {
	var lateTruncate transport.Request
	operator := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == replicatest.OperationTruncate {
			lateTruncate = request
			return nil
		}
		return send(request)
	}).CloneLazily()
	var isArmed, isPaused atomic.Bool
	resumed := make(chan struct{})
	lab := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, ".data") && isArmed.Swap(false) {
			firstHalf := request
			firstHalf.Data, request.Data = request.Data[:len(request.Data)/2], request.Data[len(request.Data)/2:]
			MustSucceed(send(firstHalf))
			time.Sleep(time.Millisecond) // The other requests of the round trip end.
			isPaused.Store(true)
			backup := servers.BackUp(0)
			runDelayed(func() { MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) })
			servers.ReplaceDisk(0, backup)
			defer close(resumed)
		} else if isPaused.Load() {
			<-resumed
		}
		return send(request)
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	isArmed.Store(true)
	SaveNewCommit(t, lab, "paused")
	MustSucceed(os.Truncate(filepath.Join(servers.Roots[0], lateTruncate.Path), lateTruncate.Offset))
	_, err := bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
	return lab, err
}

func TestTruncateFromBeforeARestoreCutsNoPausedPush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		servers := newRemote(t, 1)
		servers.Options.Remote.RetryTimeout, servers.Options.Remote.LockTimeout = time.Hour, backend.DefaultLockTimeout // A pause does not count towards the first.
		lab, err := pushAcrossARestore(t, servers, func(rollBack func()) {
			time.Sleep(backend.DefaultLockTimeout + time.Second)
			rollBack()
		})
		MustSucceed(err)
		servers.ExpectIntact(lab)
		SaveNewCommit(t, lab, "next")
		servers.ExpectIntact(lab)
	})
}

// The clocks jump forward for the rollback and then back, so the push sees no pause.
func TestKnownIssueTruncateFromBeforeARestoreCutsAPushAfterAClockStep(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		servers := newRemote(t, 1)
		lab, err := pushAcrossARestore(t, servers, func(rollBack func()) {
			advanceClocks(servers)
			rollBack()
			advanceClocksBy(servers, -hashPassDelay)
		})
		knownissue.ExpectFailure(t, "KB15", "the remote has problems", err)
		expectRepair(t, lab, bkv.RepairOptions{}, nil)
		servers.ExpectIntact(lab)
	})
}

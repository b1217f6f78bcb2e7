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

// The disk snapshot has the first half of a paused append, and not the seal of its rollback.
func TestKnownIssueTruncateFromBeforeARestoreCutsAPausedPush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		servers := newRemote(t, 1)
		var lateTruncate transport.Request
		operator := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if request.Operation == replicatest.OperationTruncate {
				lateTruncate = request
				return nil
			}
			return send(request)
		}).CloneLazily()
		var isArmed atomic.Bool
		lab := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, ".data") && isArmed.Swap(false) {
				firstHalf := request
				firstHalf.Data, request.Data = request.Data[:len(request.Data)/2], request.Data[len(request.Data)/2:]
				MustSucceed(send(firstHalf))
				time.Sleep(time.Millisecond) // The other requests of the round trip end.
				backup := servers.BackUp(0)
				advanceClocks(servers)
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				advanceClocksBy(servers, -hashPassDelay)
				servers.ReplaceDisk(0, backup)
			}
			return send(request)
		}).CloneFrom()
		SaveNewCommit(t, lab, "first")
		isArmed.Store(true)
		SaveNewCommit(t, lab, "paused")
		MustSucceed(os.Truncate(filepath.Join(servers.Roots[0], lateTruncate.Path), lateTruncate.Offset))

		_, err := bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
		knownissue.ExpectFailure(t, "KB15", "the remote has problems", err)
		expectRepair(t, lab, bkv.RepairOptions{}, nil)
		servers.ExpectIntact(lab)
	})
}

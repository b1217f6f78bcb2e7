package recovery_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The intact server refuses the snapshots of a repair from each one on in turn. Then a step runs, or the other server loses its disk again.
func TestPairHealsIfTheIntactServerHasRefusedASnapshotOfTheRepair(t *testing.T) {
	t.Parallel()
	for _, losesAgain := range []bool{false, true} {
		for acceptedCount, hasRefused := int64(0), true; hasRefused; acceptedCount++ {
			hasRefused = false
			t.Run(fmt.Sprintf("second loss %t, after %d snapshots", losesAgain, acceptedCount), func(t *testing.T) {
				servers := newRemote(t, 2)
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				var snapshotCount atomic.Int64
				operator := servers.WithAppendHook(1, func(path string, data []byte) error {
					if strings.HasSuffix(path, "/state") && len(data) > commitlog.WindowSize && snapshotCount.Add(1) > acceptedCount {
						return transport.ErrNoSpace
					}
					return nil
				}).CloneFrom()
				servers.ReplaceDisk(0, "")
				_, err := operator.Repair(t.Context(), bkv.RepairOptions{Admit: true})
				if hasRefused = snapshotCount.Load() > acceptedCount; hasRefused != (err != nil) || (acceptedCount == 0 && !hasRefused) {
					t.Fatalf("the repair has returned %v after %d appends of a snapshot, of which %d may succeed", err, snapshotCount.Load(), acceptedCount)
				}
				if losesAgain || acceptedCount == 0 { // Only a repair admits a directory.
					servers.ReplaceDisk(0, "")
					expectRepair(t, lab, bkv.RepairOptions{}, nil)
				} else {
					servers.RunMaintenanceStep()
				}
				SaveNewCommit(t, lab, "second")
				servers.ExpectIntact(lab)
			})
		}
	}
}

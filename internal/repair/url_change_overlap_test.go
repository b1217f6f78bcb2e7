package repair_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// overlapMaintenance runs maintenance in lab, and change before its read of the first server with the number readNumber, or after it.
func overlapMaintenance(t *testing.T, servers *Remote, lab *bkv.Repository, readNumber int64, change func()) {
	var readCount atomic.Int64
	isPaused, hasChanged, hasEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
	GetOptions(lab).Remote = servers.WithReadHook(0, func(string) error {
		if readCount.Add(1) == readNumber {
			close(isPaused)
			<-hasChanged
		}
		return nil
	}).Options.Remote
	go func() {
		defer close(hasEnded)
		_ = RunMaintenanceStep(t.Context(), lab) // It may report the earlier servers.
	}()
	select {
	case <-isPaused:
	case <-hasEnded:
		readCount.Store(readNumber)
	}
	func() {
		defer close(hasChanged)
		change()
	}()
	<-hasEnded
}

var overlapReadNumbers = []int64{1, 4, 8, 12, 16, 24, 32, 48}

func TestMaintenanceThatOverlapsAReplacementLeavesItInService(t *testing.T) {
	for _, readNumber := range overlapReadNumbers {
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers, lab, missed, _ := startPairWithALoss(t)
			overlapMaintenance(t, servers, lab, readNumber, func() {
				MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
				ExpectRepair(t, lab, bkv.RepairOptions{Quick: true, Admit: true}, nil)
			})
			SaveNewCommit(t, lab, "second")
			expectRetired(t, missed, lab)
		})
	}
}

func TestMaintenanceGivesTheEarlierURLsNoHeadOfTheNewOnes(t *testing.T) {
	for _, readNumber := range overlapReadNumbers {
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			SaveNewCommit(t, lab, "first")
			testCopies := []string{servers.BackUp(0), servers.BackUp(1)}
			restoreBackups()
			var testCommit bkv.Hash
			overlapMaintenance(t, servers, lab, readNumber, func() {
				MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopies...))
				testCommit = SaveNewCommit(t, lab, "test")
			})
			for index := range servers.Roots {
				if tables, _ := servers.ReplayRecord(index); tables.Refs["heads/main"].Head == testCommit {
					t.Errorf("server %d has a commit that was pushed only to its copy", index)
				}
			}
		})
	}
}

package heal_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// countFileReads returns the remote whose next clones count their reads and stats of the files below directory, by server.
func (f *fixture) countFileReads(directory string) (*Remote, *[2]atomic.Int64) {
	var counts [2]atomic.Int64
	return f.withRequestDelay(func(index int, request transport.Request) {
		if request.Operation.IsFileRead() && strings.Contains(request.Path, directory) {
			counts[index].Add(1)
		}
	}), &counts
}

func TestQuickVerificationAndAPassOfTheMarksReadEachRecordOnce(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const branchCount, otherReadCount = 24, 8
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.EveryPassRefCount = 1 })
		for index, l := range f.saveBranches(branchCount, valueSize) {
			l.save(index % 7) // The first read of a record without a listing covers three entries.
		}
		time.Sleep(2 * time.Minute) // A push may have run a step, and the sweep of the records that have changed since must be due now.
		MustReturn(newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		r, counts := f.countFileReads("/heads/")
		MustReturn(newOperator(r).VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{Quick: true}))
		expectAtMost(t, "the reads of records by verify", counts[0].Swap(0), branchCount+otherReadCount)

		time.Sleep(2 * time.Minute)
		MustReturn(newOperator(r).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		if count := counts[0].Load(); count < branchCount || count > branchCount+otherReadCount {
			t.Errorf("maintain sent %d reads of records, expected one for each of %d", count, branchCount)
		}
	})
}

// The pushes follow the catch-up of their refs, so the comparison of the listings finds their slices.
func TestReturnSearchesAndHashesNothingForPushesSinceItsCatchUp(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const branchCount, pushCount = 4, 6
		labs, backup := f.saveBranches(branchCount, valueSize), f.BackUp(1)
		for _, l := range labs {
			l.save(2)
		}
		f.restore(1, backup)
		var readCount atomic.Int64
		var hasPushed, hasCompared atomic.Bool
		r := f.withRequestDelay(func(index int, request transport.Request) {
			if index == 0 && request.Operation == transport.OperationList && strings.HasSuffix(request.Path, "/packs") && !hasPushed.Load() {
				for number := range branchCount * pushCount {
					labs[number%branchCount].commit(1, valueSize)
					_, err := labs[number%branchCount].Push(t.Context(), bkv.PushOptions{})
					expectError(t, "Push", err, bkv.ErrPartial)
				}
				hasPushed.Store(true)
			} else if strings.HasSuffix(request.Path, "/mark-pass") {
				hasCompared.Store(true)
			} else if index == 1 && hasPushed.Load() && !hasCompared.Load() && request.Operation == transport.OperationRead && strings.Contains(request.Path, "/packs/") {
				readCount.Add(1)
			}
		})
		f.repair(bkv.RepairOptions{Admit: true, Start: true}, nil)
		MustReturn(runSingleStep(t.Context(), r, time.Hour))
		if !hasPushed.Load() || !f.isInService(1) {
			t.Fatalf("hasPushed = %t; expected a return to service after the pushes", hasPushed.Load())
		}
		// Each pack takes a few, for the ends of its files and the hash of its restored slice. The search for an absent slice takes twelve.
		expectAtMost(t, "the reads of packs on the restored server", readCount.Load(), 8*(branchCount+1))
	})
}

func TestStatusShowsAFillAsNearlyCompleteWhileItsFilesAreCompared(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.DirectoryBatchCount = 1 })
		f.saveBranches(4, valueSize)
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		r, percent := f.withRequestDelay(func(int, transport.Request) {}), 0
		for stepCount := 0; stepCount < 50 && !f.isInService(1); stepCount++ {
			percent = f.readProgress(1).ReplicatedPercent
			MustReturn(runSingleStep(t.Context(), r, time.Millisecond))
		}
		if percent != 99 || !f.isInService(1) {
			t.Errorf("ReplicatedPercent before the last step is %d, expected 99 and then a return to service", percent)
		}
	})
}

package heal_test

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPartialPushRequestsNoStepWhileASeriesKeepsTheLease(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		requestCount := 0
		f.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { requestCount++; return nil }
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.FirstWindow = 1 })
		main := f.newLab("main")
		main.save(4)
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		session := MustReturn(OpenBackend(newOperator(f.withRequestDelay(func(int, transport.Request) {})), bkv.DefaultRemote))
		defer session.Close()
		var lease backend.KeptLease
		defer lease.Release()
		MustReturn(session.RunStep(t.Context(), backend.Step{Duration: time.Nanosecond, KeptLease: &lease}))
		for expectedCount := range 2 {
			requestCount = 0
			main.commit(1, valueSize)
			if main.push(bkv.ErrPartial); requestCount != expectedCount {
				t.Errorf("the push has requested %d steps, expected %d", requestCount, expectedCount)
			}
			lease.Release()
		}
	})
}

// The login of a step takes so long that every other watcher has its turn meanwhile.
func TestOneOfManyWatchersOpensASessionForAStep(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		const watcherCount = 20
		f.newLab("main").save(1)
		var sessionCount atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), 14*time.Second) // Each loop has its first turn by then.
		defer cancel()
		var loops sync.WaitGroup
		for range watcherCount {
			var dialCount atomic.Int64
			watcher := f.WithTransport(0, func(server transport.Transport) transport.Transport {
				if dialCount.Add(1) == 2 { // The first session is on the connection of the transfers.
					sessionCount.Add(1)
					time.Sleep(8 * time.Second)
				}
				return server
			})
			repository := newOperator(watcher)
			dialCount.Store(0)
			loops.Go(func() {
				MustReturn(repository.PerformMaintenance(ctx, bkv.MaintenanceOptions{Mode: bkv.MaintenanceLoop}))
			})
		}
		if loops.Wait(); sessionCount.Load() != 1 {
			t.Errorf("%d of %d watchers have opened a session for a step, expected 1", sessionCount.Load(), watcherCount)
		}
	})
}

func TestScrubRunsWhileTheIndexerHasWork(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		f.corruptValue(1, main.getValue(main.save(1)))
		healers := f.withRequestDelay(func(int, transport.Request) {})
		for range 10 {
			main.save(1) // Each step finds a push to index, and so ends with work left.
			MustReturn(runSingleStep(t.Context(), healers, time.Nanosecond))
		}
		f.expectHealed()
	})
}

func TestRepairLeavesALongIndexUpdateToMaintenance(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(100)
		f.ReplaceDisk(1, "")
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.MaxStepDuration = time.Nanosecond })
		expectRepair(t, newOperator(f.withRequestDelay(func(int, transport.Request) {})), bkv.RepairOptions{Admit: true, Quick: true}, nil)
		getLag := func() int64 { return MustReturn(main.GetRemoteStatus(t.Context(), ""))[1].IndexLagBytes }
		if getLag() == 0 {
			t.Error("the repair has built the whole index")
		}
		f.expectHealed()
		f.runSteps()
		expectAtMost(t, "the lag of the index after the steps", getLag(), 0)
	})
}

func TestNightlyMaintenanceComparesTheListingsEveryNight(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.adjustSizes(func(sizes *backend.Sizes) { sizes.EveryPassRefCount = 1 })
		labs := f.saveBranches(2, valueSize)
		maintain := func() { MustReturn(newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) }
		maintain()
		path, _ := f.findValue(1, []byte(f.expected[labs[0].branch]["c2/0"]))
		MustSucceed(os.Remove(path))
		time.Sleep(24*time.Hour - time.Minute)
		maintain()
		f.expectAlone(1)
	})
}

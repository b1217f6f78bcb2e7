package bkv

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/vfs"
)

// expectSaved checks that both servers pass verification, and that a clone has the head of source.
func (r *linkedRemote) expectSaved(source *Repository) {
	r.t.Helper()
	ctx, clone := r.t.Context(), r.cloneThrough(newFastLink())
	if result, err := clone.VerifyRemote(ctx, "", VerifyRemoteOptions{}); err != nil {
		r.t.Fatalf("verify = %v with problems %v", err, result.Problems)
	}
	if mustReturn(clone.Resolve(ctx, "origin/main")) != mustReturn(source.Resolve(ctx, "main")) {
		r.t.Error("a new clone has another head than the source")
	}
}

// pushBesideOtherLab pushes lab while another lab pushes every 10 s, and so rolls back idle packs.
func (r *linkedRemote) pushBesideOtherLab(lab *Repository) {
	other := r.cloneThrough(newFastLink())
	commitRandomValues(r.t, other, "first", 1, 100)
	mustReturn(other.SwitchToNewBranch(r.t.Context(), "other", "HEAD"))
	result := make(chan error)
	go func() {
		_, err := lab.Push(r.t.Context(), PushOptions{})
		result <- err
	}()
	for index := 0; ; index++ {
		select {
		case err := <-result:
			mustSucceed(err)
			return
		case <-time.After(10 * time.Second):
			commitRandomValues(r.t, other, fmt.Sprint(index), 1, 100)
			mustReturn(other.Push(r.t.Context(), PushOptions{}))
		}
	}
}

func TestSlowPushIsNotRolledBack(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		const size = 5_000_000
		link := &simulatedLink{bytesPerSecond: 30_000, roundTripTime: 600 * time.Millisecond}
		lab := r.cloneThrough(link)
		commitBytes(t, lab, size)
		r.pushBesideOtherLab(lab)
		expectBytes(t, link, 2*size, 1.05)
		r.expectSaved(lab)
	})
}

func TestFinishedUploadOutlastsThatOfASlowerServer(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		const size = 3_000_000
		fast := newFastLink()
		lab := r.cloneThrough(&simulatedLink{bytesPerSecond: 20_000, roundTripTime: fast.roundTripTime}, fast)
		commitBytes(t, lab, size)
		r.pushBesideOtherLab(lab)
		expectBytes(t, fast, size, 1.05)
		r.expectSaved(lab)
	})
}

func TestTransfersFinishOnShortLivedConnections(t *testing.T) {
	for _, test := range []struct {
		size, bytesPerSecond int
		resetInterval        int64
	}{{10_000_000, 12_500_000, 2_000_000}, {6_000_000, 125_000, 1_000_000}, {4_000_000, 125_000, 400_000}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
				link := newFastLink()
				link.bytesPerSecond, link.resetInterval = test.bytesPerSecond, test.resetInterval
				link.roundTripTime = 300 * time.Millisecond
				lab := r.cloneThrough(link)
				commitBytes(t, lab, test.size)
				mustReturn(lab.Push(t.Context(), PushOptions{}))
				expectBytes(t, link, 2*test.size, 1.5)
				link.byteCount.Store(0)
				r.expectSaved(r.cloneThrough(link))
				expectBytes(t, link, test.size, 1.2)
			})
		})
	}
}

func TestRepairSplitsSlicesThatNoConnectionOutlasts(t *testing.T) {
	for _, size := range []int{3_000_000, 8_000_000} { // one slice; parts
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
				link := newFastLink()
				lab := r.cloneThrough(newFastLink(), link)
				commitBytes(t, lab, size)
				mustReturn(lab.Push(t.Context(), PushOptions{}))
				link.resetInterval = 500_000
				// The second repair copies the split slices back.
				for _, root := range []string{r.roots[1], r.roots[0]} {
					mustSucceed(os.RemoveAll(root))
					mustSucceed(os.Mkdir(root, 0o777))
					expectRepair(t, lab, RepairOptions{}, nil)
					r.expectSaved(lab)
				}
			})
		})
	}
}

// killAndReopen runs command until link has moved byteCount bytes, and opens what lab's disk holds then.
func (r *linkedRemote) killAndReopen(
	lab *Repository, link *simulatedLink, byteCount int64, command func(context.Context),
) *Repository {
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { command(ctx) })
	for link.byteCount.Load() < byteCount {
		time.Sleep(10 * time.Millisecond)
	}
	options := r.newOptions(link)
	options.fileSystem = lab.options.fileSystem.(*vfs.Memory).Clone()
	cancel()
	running.Wait()
	reopened := mustReturn(Open(lab.Directory(), options))
	r.t.Cleanup(func() { mustSucceed(reopened.Close()) })
	return reopened
}

func TestKilledSlowFetchKeepsItsCompleteSlices(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		link := &simulatedLink{bytesPerSecond: 125_000, roundTripTime: 40 * time.Millisecond}
		lab, reader := r.cloneThrough(newFastLink()), r.cloneThrough(link)
		for _, valueCount := range []int{50, 150} { // slices of 1 and 3 MB
			commitRandomValues(t, lab, fmt.Sprint(valueCount), valueCount, 20_000)
			mustReturn(lab.Push(t.Context(), PushOptions{}))
		}
		restarted := r.killAndReopen(reader, link, 3_000_000, func(ctx context.Context) {
			_, _ = reader.Fetch(ctx, FetchOptions{})
		})
		if result := mustReturn(restarted.Fetch(t.Context(), FetchOptions{})); result.DataBytes > 3_100_000 {
			t.Errorf("the second fetch read %d bytes, expected only the second slice", result.DataBytes)
		}
	})
}

func TestKilledPushResendsLittle(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		const size = 24_000_000
		link := &simulatedLink{bytesPerSecond: 6_000_000, roundTripTime: 40 * time.Millisecond}
		lab := r.cloneThrough(link)
		commitBytes(t, lab, size)
		restarted := r.killAndReopen(lab, link, 2*size*6/10, func(ctx context.Context) {
			_, _ = lab.Push(ctx, PushOptions{})
		})
		mustReturn(restarted.Push(t.Context(), PushOptions{}))
		expectBytes(t, link, 2*size, 1.15)
		r.expectSaved(restarted)
	})
}

func TestLargePushFillsTheLink(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		const size = 20_000_000
		link := newFastLink()
		lab := r.cloneThrough(link)
		commitBytes(t, lab, size)
		start := time.Now()
		mustReturn(lab.Push(t.Context(), PushOptions{}))
		fraction := 2 * size / time.Since(start).Seconds() / float64(link.bytesPerSecond)
		t.Logf("the push used %.2f of the link", fraction)
		if fraction < 0.8 {
			t.Error("expected at least 0.8")
		}
	})
}

func TestCloneFollowsTheFasterServer(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		lab := r.cloneThrough(newFastLink())
		commitBytes(t, lab, 6_000_000)
		fast := &simulatedLink{bytesPerSecond: 12_500_000, roundTripTime: 100 * time.Millisecond}
		// The shorter round trip makes the clone begin with the slow server.
		slow := &simulatedLink{bytesPerSecond: 125_000, roundTripTime: 20 * time.Millisecond}
		timeClone := func(links ...*simulatedLink) time.Duration {
			start := time.Now()
			mustReturn(r.cloneThrough(links...).Verify(t.Context()))
			return time.Since(start)
		}
		limit := 2 * timeClone(fast)
		if elapsed := max(timeClone(slow, fast), timeClone(fast, slow)); elapsed > limit {
			t.Errorf("a clone took %s of simulated time, expected at most %s", elapsed, limit)
		}
	})
}

func TestRemoteIsCreatedOnASlowLink(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		const reserveSize = 256 << 10
		r.roots = []string{t.TempDir(), t.TempDir()}
		link := &simulatedLink{bytesPerSecond: 4000, roundTripTime: 300 * time.Millisecond}
		mustSucceed(InitRemote(t.Context(), r.roots, r.newOptions(link).Remote))
		expectBytes(t, link, 2*reserveSize, 1.05)
	})
}

func TestLongPushLeavesMaintenanceToTheBackground(t *testing.T) {
	runOnLinkedRemote(t, func(t *testing.T, r *linkedRemote) {
		r.sizes.CheckpointInterval = 500
		lab := r.cloneThrough(&simulatedLink{bytesPerSecond: 125_000, roundTripTime: 40 * time.Millisecond})
		startCount := 0
		lab.options.Remote.StartUpkeep = func(string, string, time.Duration) error {
			startCount++
			return nil
		}
		commitBytes(t, lab, 5_000_000)
		mustReturn(lab.Push(t.Context(), PushOptions{}))
		if startCount != 1 {
			t.Errorf("the push started %d background steps, expected 1", startCount)
		}
	})
}

package maintenance_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// cloneLabs returns labCount clones, each on its own branch and link, whose maintenance steps run in goroutines.
func cloneLabs(t *testing.T, r *Remote, labCount int, roundTripTime time.Duration) (labs []*bkv.Repository) {
	r.Options.Remote.StartUpkeep = nil
	for index := range labCount {
		lab := r.CloneThrough(&Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime})
		CommitKey(t, lab, "first", fmt.Sprint(index))
		MustSucceed(SwitchTo(t.Context(), lab, fmt.Sprint("lab/", index), "main"))
		labs = append(labs, lab)
	}
	return labs
}

// Every step yields to the pushes, so no push may depend on one.
func TestPushesStayCheapWhileEveryCloneIsAlwaysPushing(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const pushCount, maxCost = 60, 16 << 10
		var pushes sync.WaitGroup
		labs := cloneLabs(t, r, 4, 300*time.Millisecond)
		for _, lab := range labs {
			pushes.Go(func() {
				for index := range pushCount {
					CommitKey(t, lab, "key", fmt.Sprint(index))
					if cost := ExpectPush(t, lab, bkv.PushSaved, nil).IndexBytes; cost > maxCost {
						t.Errorf("push %d reads %d bytes, expected at most %d", index, cost, maxCost)
					}
				}
			})
		}
		pushes.Wait()
		time.Sleep(5 * time.Minute)
		for _, status := range MustReturn(labs[0].GetRemoteStatus(t.Context(), "")) {
			if status.IndexLagBytes > 8*stepLagBytes {
				t.Errorf("after the pushes IndexLagBytes = %d, expected at most %d", status.IndexLagBytes, 8*stepLagBytes)
			}
		}
	})
}

// slowIndexTransport counts and delays the writes of runs of the object index.
type slowIndexTransport struct {
	transport.Transport
	writeCount *atomic.Int64
}

func (s slowIndexTransport) Replace(ctx context.Context, path string, data []byte) error {
	if strings.Contains(path, "/buckets/objects/") && !strings.HasSuffix(path, "manifest") {
		if err := reliable.Sleep(ctx, 6*time.Second); err != nil {
			return err
		}
		s.writeCount.Add(1)
	}
	return s.Transport.Replace(ctx, path, data)
}

func TestSlowIndexUpdateIsNotRepeatedByLaterPushes(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var writeCount atomic.Int64
		labs := cloneLabs(t, r, 20, 40*time.Millisecond)
		for _, lab := range labs {
			WrapTransport(&GetOptions(lab).Remote, r.URLs[0], func(server transport.Transport) transport.Transport {
				return slowIndexTransport{server, &writeCount}
			})
		}
		for index := range 120 {
			lab := labs[index%len(labs)]
			CommitKey(t, lab, "key", fmt.Sprint(index))
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		const intervalCount = 120 / pushesPerStep
		if count := writeCount.Load(); count == 0 || count > intervalCount {
			t.Errorf("%d runs were written, expected 1 to %d", count, intervalCount)
		}
	})
}

// The labs share one slow link.
func TestOverloadDoesNotRaiseTheCostOfEachPush(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const labCount, roundCount, maxCost = 32, 3, 16 << 10
		link := &Link{BytesPerSecond: 250_000, RoundTripTime: 40 * time.Millisecond}
		r.Options.Remote.StartUpkeep = nil // maintenance runs in the background
		var labs []*bkv.Repository
		for index := range labCount {
			labs = append(labs, r.CloneThrough(link))
			CommitKey(t, labs[index], "first", fmt.Sprint(index))
			MustSucceed(SwitchTo(t.Context(), labs[index], fmt.Sprint("lab/", index), "main"))
		}
		commitCount := 0
		// measurePushes returns the bytes that one push reads, while each of active pushes roundCount times.
		measurePushes := func(active []*bkv.Repository) int64 {
			var byteCount atomic.Int64
			firstValue := commitCount
			commitCount += roundCount
			var pushes sync.WaitGroup
			for _, lab := range active {
				pushes.Go(func() {
					for round := range roundCount {
						CommitKey(t, lab, "key", fmt.Sprint(firstValue+round))
						byteCount.Add(ExpectPush(t, lab, bkv.PushSaved, nil).IndexBytes)
					}
				})
			}
			pushes.Wait()
			return byteCount.Load() / int64(len(active)*roundCount)
		}
		if cost := measurePushes(labs); cost > maxCost {
			t.Errorf("a push reads %d bytes under overload, expected at most %d", cost, maxCost)
		}

		measurePushes(labs[:1])
		time.Sleep(time.Minute)
		if cost := measurePushes(labs[:1]); cost > maxCost {
			t.Errorf("a push reads %d bytes after the overload, expected at most %d", cost, maxCost)
		}
	})
}

// All pushes of a burst read the same count of earlier ones, which here is that of a due step.
func TestSimultaneousPushesStartFewSteps(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const labCount = 96
		labs := cloneLabs(t, r, labCount, 40*time.Millisecond)
		var startCount atomic.Int64
		for _, lab := range labs {
			GetOptions(lab).Remote.StartUpkeep = func(string, string, time.Duration) error {
				startCount.Add(1)
				return nil
			}
		}
		PushCommits(t, labs[0], "earlier", 2*pushesPerStep-1, 1)
		startCount.Store(0)
		var pushes sync.WaitGroup
		for _, lab := range labs[1:] {
			pushes.Go(func() { ExpectPush(t, lab, bkv.PushSaved, nil) })
		}
		pushes.Wait()
		if count := startCount.Load(); count > labCount*2/3 { // A push that ends at the same instant as others may precede their witnesses.
			t.Errorf("%d pushes have started %d steps", labCount-1, count)
		} else {
			t.Logf("%d steps", count)
		}
	})
}

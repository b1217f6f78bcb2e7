package maintenance_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The labs share one slow link. Each push reads the entries that the others append meanwhile, so a backlog lowers the
// rate that the link sustains. The cost returns to normal once the load has ended.
func TestKnownIssueOverloadRaisesTheCostOfEachPush(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const labCount, roundCount, maxCost = 32, 3, 4 * remote.DefaultCheckpointInterval
		link := &Link{BytesPerSecond: 250_000, RoundTripTime: 40 * time.Millisecond}
		r.Options.Remote.StartUpkeep = nil // checkpoints are written in the background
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
		var failure error
		if cost := measurePushes(labs); cost > maxCost {
			failure = fmt.Errorf("a push reads %d bytes under overload, expected at most %d", cost, maxCost)
		}
		knownissue.ExpectFailure(t, "KB25", "under overload", failure)

		measurePushes(labs[:1])
		time.Sleep(time.Minute)
		if cost := measurePushes(labs[:1]); cost > maxCost {
			t.Errorf("a push reads %d bytes after the overload, expected at most %d", cost, maxCost)
		}
	})
}

package push_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/remotetest"
)

func TestPushOfACloneThatIsManyPushesBehindTakesFewRoundTrips(t *testing.T) {
	remotetest.RunOnLinks(t, func(t *testing.T, r *remotetest.Remote) {
		const pushCount, maxRoundTripCount = 150, 20
		writer, link := r.OpenClone(false), remotetest.NewFastLink()
		remotetest.SaveNewCommit(t, writer, "first")
		diverged, unchanged := r.WithLinks(link).OpenClone(false), r.WithLinks(link).OpenClone(false)
		remotetest.CommitRandomValues(t, diverged, "own", 1, 10)
		for index := range pushCount {
			remotetest.SaveNewCommit(t, writer, fmt.Sprint(index))
		}
		expectQuickPush := func(lab *bkv.Repository, expected bkv.PushStatus, expectedErr error) {
			start := time.Now()
			remotetest.ExpectPush(t, lab, expected, expectedErr)
			if count := time.Since(start) / link.RoundTripTime; count > maxRoundTripCount {
				t.Errorf("the %s push took %d round trips of simulated time, expected at most %d", expected, count, maxRoundTripCount)
			}
		}
		expectQuickPush(diverged, bkv.PushRefused, bkv.ErrRefused)
		expectQuickPush(unchanged, bkv.PushUpToDate, nil)
	})
}

func TestPushWithoutSeenMovesFindsAnOldTrackedHeadInFewRoundTrips(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		const pushCount, maxRoundTripCount = 150, 40
		writer := f.newLab()
		tracked := writer.commitValues("large", 10, 20_000)
		writer.expectPush(backend.Saved, tracked)
		behind := writer.copyDisk()()
		for index := range pushCount {
			writer.save(fmt.Sprint(index))
		}
		behind.config.Name = "renamed"
		request, start := newRequest(rename(behind.commit("small"), "heads/other")), time.Now()
		request.Tracked = []backend.Head{tracked}
		_, counters, err := behind.run(t.Context(), request)
		remotetest.MustSucceed(err)
		expectAtMost(t, "the round trips of simulated time", int(time.Since(start)/roundTripTime), maxRoundTripCount)
		expectAtMost(t, "the upload", counters.DataBytes, 50_000)
	})
}

package download_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFarSlowerServerIsOvertakenAtOnce(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const roundTripTime = 100 * time.Millisecond
		lab := r.CloneThrough(NewFastLink())
		CommitBytes(t, lab, 3_000_000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		timeClone := func(bytesPerSecond int) time.Duration {
			start := time.Now()
			r.CloneThrough(&Link{BytesPerSecond: bytesPerSecond, RoundTripTime: roundTripTime}, &Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime})
			return time.Since(start)
		}
		// The second half takes one more round trip and 120 ms, and the slow server's small replies take longer.
		if delay := timeClone(125_000) - timeClone(12_500_000); delay > 4*roundTripTime {
			t.Errorf("the slow server delayed a clone by %s of simulated time, expected at most %s", delay, 4*roundTripTime)
		}
	})
}

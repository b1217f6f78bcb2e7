package losstest

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLatencyDoesNotLowerTheRateOfTheScrub(t *testing.T) {
	runOnLinks(t, func(t *testing.T, r *Remote) {
		const pushCount, valueSize, expectedRate = 20, 200_000, 1 << 19
		lab := r.CloneThrough(NewFastLink())
		for index := range pushCount {
			CommitRandomValues(t, lab, fmt.Sprint("run", index), 1, valueSize)
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		for _, roundTripTime := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
			time.Sleep(8 * 24 * time.Hour) // A pass is then due.
			link := &Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime}
			operator := r.WithLinks(link, NewFastLink()).OpenClone(true)
			// The other work of a step takes the same time whatever the store holds.
			var durations [2]time.Duration
			for index := range durations {
				start := time.Now()
				MustSucceed(RunMaintenanceStep(t.Context(), operator))
				durations[index] = time.Since(start)
			}
			byteCount := link.ReadByteCount.Load()
			if rate := float64(byteCount) / (durations[0] - durations[1]).Seconds(); byteCount < pushCount*valueSize || rate < expectedRate {
				t.Errorf("at %v, maintenance reads %d bytes at %.0f a second, expected a whole pass at %d", roundTripTime, byteCount, rate, expectedRate)
			}
		}
	})
}

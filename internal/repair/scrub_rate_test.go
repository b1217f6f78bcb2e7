package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueLatencyLowersTheRateOfTheScrub(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		// expectedRate is half of the rate at which the clients together may hash a server.
		const duration, expectedRate = 20 * time.Second, 1 << 19
		lab := r.CloneThrough(NewFastLink())
		for index := range 20 {
			CommitRandomValues(t, lab, fmt.Sprint("run", index), 1, 200_000)
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		checkRate := func(roundTripTime time.Duration) error {
			link := &Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime}
			operator := r.WithLinks(link, NewFastLink()).OpenClone(true)
			start := time.Now()
			for ; time.Since(start) < duration; time.Sleep(time.Second) {
				MustSucceed(RunMaintenanceStep(t.Context(), operator))
			}
			rate := float64(link.ReadByteCount.Load()) / time.Since(start).Seconds()
			if rate < expectedRate {
				return fmt.Errorf("at %v, maintenance reads %.0f bytes a second, expected %d", roundTripTime, rate, expectedRate)
			}
			return nil
		}
		if err := checkRate(time.Millisecond); err != nil {
			t.Error(err)
		}
		knownissue.ExpectFailure(t, "KB33", "bytes a second", checkRate(150*time.Millisecond))
	})
}

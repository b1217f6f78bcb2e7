package reflog_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The push of the slow lab has only the time of the fast servers, which is no evidence against the right clock of the next lab.
func TestTimeOfAFastServerDoesNotRefuteARightClock(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDatedRemote(t, fmt.Sprint(serverCount, " servers"), serverCount, func(t *testing.T, d *datedRemote) {
			right, slow := d.openSkewedClone(0), d.openSkewedClone(-10*day)
			d.pushVersion(right)
			for _, server := range d.Servers {
				server.ClockOffset.Store(int64(3 * time.Hour))
			}
			d.pushVersion(slow)
			for range 4 {
				d.pushVersion(right)
			}
			for _, server := range d.Servers {
				server.ClockOffset.Store(0)
			}
			time.Sleep(day)
			for _, sample := range d.samples[5:] { // The earlier dates are within the error of the slow lab's push.
				right.expectAmbiguity(t, sample.formatAbsolute(), "clocks", formatShort(sample))
			}
		})
	}
}

// The lab's clock gains a minute in each hour, so it is less slow than at its previous push.
func TestRefutedClockStaysRefutedByItsOwnPushes(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDatedRemote(t, fmt.Sprint(serverCount, " servers"), serverCount, func(t *testing.T, d *datedRemote) {
			right, slow := d.openSkewedClone(0), d.openSkewedClone(-day)
			d.pushVersion(right)
			for range 4 {
				d.pushVersion(slow)
				slow.clockOffset += time.Minute
			}
			slow.expectAnswers(t, d.samples...)
		})
	}
}

// A right lab and a fast server would leave the same bytes as the second slow lab, so the dates since the previous push are refused.
func TestSecondSlowLabCostsOnlyTheDatesSinceThePreviousPush(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		right := d.openSkewedClone(0)
		for _, clone := range []*skewedClone{right, d.openSkewedClone(-10 * day), d.openSkewedClone(-day), right} {
			d.pushVersion(clone)
		}
		right.expectAnswers(t, d.samples[0], d.samples[1], d.samples[3], d.samples[4])
		right.expectAmbiguity(t, d.samples[2].formatAbsolute(), "clocks", formatShort(d.samples[2]))
	})
}

// The interval of the first right push starts at the time of the slow lab's, and is so short that it counts as exact.
func TestKnownIssuePromptPushPassesOnTheTimeOfAFastServer(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		right, slow := d.openSkewedClone(0), d.openSkewedClone(-10*day)
		d.pushVersion(right)
		d.Servers[0].ClockOffset.Store(int64(3 * time.Hour))
		MustReturn(slow.Pull(t.Context(), bkv.PullOptions{}))
		PushCommits(t, slow.Repository, "slow", 1, 1)
		for range 5 {
			d.pushVersion(right)
		}
		sample := d.samples[len(d.samples)-1]
		var failure error
		if head, err := right.Resolve(t.Context(), sample.formatAbsolute()); err == nil && head != sample.head {
			failure = errors.New("the date gives an older head")
		}
		knownissue.ExpectFailure(t, "N14", "an older head", failure)
	})
}

package reliable

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/transport"
)

func TestKnownIssueHostThatOnlyCompletesHandshakesOutlastsTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{dialStalls: []stall{{forever, transport.SignalQueueFull}}}
		var timeoutErr error
		if elapsed, err := runMkdir(t, server.newMonitor(t)); !errors.Is(err, failure.ErrUnreachable) {
			t.Fatalf("Mkdir = %v, expected ErrUnreachable", err)
		} else if elapsed > time.Minute {
			timeoutErr = fmt.Errorf("Mkdir has taken %s of simulated time, expected about one retry timeout", elapsed)
		}
		knownissue.ExpectFailure(t, "N34", "expected about one retry timeout", timeoutErr)
	})
}

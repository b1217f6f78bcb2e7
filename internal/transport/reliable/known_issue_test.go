package reliable

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/transport"
)

// slowStandby is a kept connection that answers each ping after 500 ms.
type slowStandby struct {
	keptConnection
	onReceive func(int)
}

func (c *slowStandby) Ping(ctx context.Context, _ int) error {
	c.onSignal(transport.SignalReady)
	err := Sleep(ctx, 500*time.Millisecond)
	if err == nil {
		c.onReceive(0)
	}
	return err
}

// The first connection recovers after 3 s. A third one means that the standby was closed although it had answered.
func TestKnownIssueStandbyThatHasAnsweredSlowlyIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client, err := New(Config{
			Dial: func(onReceive func(int)) (transport.Transport, error) {
				if dialCount.Add(1) == 1 {
					return &keptConnection{stallDuration: 3 * time.Second}, nil
				}
				return &slowStandby{onReceive: onReceive}, nil
			},
			IsSerial: true, RetryTimeout: testRetryTimeout, Latency: testLatency,
			DrawDuration: func(limit time.Duration) time.Duration { return limit / 2 },
		})
		if err == nil {
			err = client.Mkdir(t.Context(), "lock")
		}
		if err != nil {
			t.Fatal(err)
		} else if dialCount.Load() > 2 {
			err = fmt.Errorf("the client has dialed %d standbys, expected 1", dialCount.Load()-1)
		}
		knownissue.ExpectFailure(t, "DV5", "standbys, expected 1", err)
	})
}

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

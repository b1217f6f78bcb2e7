package reliable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

func TestStallThresholdFollowsRecentWaits(t *testing.T) {
	slowReply, noReply := stall{5 * time.Second, transport.SignalSyncing}, stall{forever, transport.SignalSyncing}
	for name, test := range map[string]struct {
		mkdirStalls, peerStalls []stall
		timeout                 time.Duration
		expectsStall            bool
	}{
		"a slow server keeps its pace": {[]stall{slowReply}, nil, time.Minute, false},
		"a slow server stops":          {[]stall{slowReply, noReply}, nil, 8 * time.Second, true},
		"a fast server stops":          {[]stall{{}, noReply}, nil, stallGraceTime + maxMonitorStep, true},
		"the first replies of both servers are slow": {
			[]stall{{}, {6 * time.Second, transport.SignalSyncing}}, []stall{slowReply}, time.Minute, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := (&observableServer{mkdirStalls: test.mkdirStalls}).newMonitor(t).Server
				if err := client.Mkdir(t.Context(), "lock"); err != nil {
					t.Fatal(err)
				}
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				result := make(chan error, 1)
				peer := (&observableServer{mkdirStalls: test.peerStalls}).newMonitor(t).Server
				go func() { _ = peer.Mkdir(ctx, "lock") }() // Only its duration matters.
				go func() { result <- client.WaitUntilStalled(ctx, peer) }()
				for ctx.Err() == nil {
					_ = client.Mkdir(ctx, "lock") // The last request fails with ctx.
				}
				if hasStalled := <-result == nil; hasStalled != test.expectsStall {
					t.Errorf("stalled within %s = %t, expected %t", test.timeout, hasStalled, test.expectsStall)
				}
			})
		})
	}
}

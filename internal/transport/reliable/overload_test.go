package reliable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

func TestRespondingServerIsNotGivenUpWhileOthersUseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{
			dialStalls:  []stall{{}, {forever, transport.SignalConnected}},
			mkdirStalls: []stall{{25 * time.Second, transport.SignalAlive}},
		}
		monitor := server.newMonitor(t)
		monitor.IsUsedByOthers = func(ctx context.Context) (bool, error) { return true, Sleep(ctx, testLatency) }
		if elapsed, err := runMkdir(t, monitor); err != nil {
			t.Errorf("Mkdir returned %v after %s", err, elapsed)
		}
	})
}

func TestServerIsNotGivenUpWhileThePoolDelaysALogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delayedLogin := stall{2 * time.Second, 0}
		server := &observableServer{dialStalls: []stall{{}, delayedLogin}, mkdirStalls: []stall{packetLoss, {}}}
		if elapsed, err := runMkdir(t, server.newMonitor(t)); err != nil {
			t.Errorf("Mkdir returned %v after %s", err, elapsed)
		}
	})
}

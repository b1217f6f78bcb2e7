package reliable

import (
	"testing"
	"testing/synctest"
	"time"
)

// Slow races raise the wait to half of the retry timeout. Two black holes in a row must not each take that long.
func TestQuickRaceEndsTheLongWaitOfEarlierRaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowRaceCount = 3
		server := &observableServer{mkdirStalls: []stall{{}}}
		for range slowRaceCount {
			server.mkdirStalls = append(server.mkdirStalls, proxyBlackHole, stall{})
		}
		server.mkdirStalls = append(server.mkdirStalls, proxyBlackHole, proxyBlackHole, stall{})
		monitor := server.newMonitor(t)
		for range slowRaceCount + 1 {
			if _, err := runMkdir(t, monitor); err != nil {
				t.Fatal(err)
			}
			server.pingDelay = 200 * time.Millisecond
		}
		server.pingDelay = 0
		if elapsed, err := runMkdir(t, monitor); err != nil || elapsed > 3*testRetryTimeout/4 {
			t.Errorf("Mkdir returned %v after %s, expected success within %s", err, elapsed, 3*testRetryTimeout/4)
		}
	})
}

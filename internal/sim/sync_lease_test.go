package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestPausedSyncDoesNotGiveUpOnAFinishedCatchUp(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		upload, others := w.holdCatchUp(w.servers[0])
		w.killProcess(upload.process)
		w.retryTimeout = time.Hour // a simulated pause stops the requests, but not the timers
		waiter := w.startSyncs(others[:1])[0]
		w.runFor(2 * time.Second)
		w.pauseProcess(waiter, 2*time.Minute)
		w.requireStatus(waiter, bkv.PushSaved)
	})
}

func TestPausedHolderOfTheCatchUpLeaseCostsOnlyTime(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		runDirected(t, 2, func(w *world, _ *client) {
			upload, others := w.holdCatchUp(w.servers[0])
			w.pauseProcess(upload.process, time.Minute)
			w.servers[0].clockOffset += clockOffset
			w.requireSavedWithin(10*time.Second, w.startSyncs(others))
			w.deliverRequest(upload, delivery{})
		})
	}
}

func TestSyncUsesAServerThatHasReturnedSinceItsFetch(t *testing.T) {
	for downIndex := range 2 {
		runSyncWorld(t, 0, func(w *world, _ *client) {
			c := w.addClone(false)
			reconnect := w.refuseConnections(c, w.servers[downIndex])
			p := w.startSyncs([]*client{c})[0]
			upload := w.holdRequest(p, isPackAppendRequest)
			reconnect()
			w.deliverRequest(upload, delivery{delay: 2 * time.Second})
			w.requireStatus(p, bkv.PushSaved)
		})
	}
}

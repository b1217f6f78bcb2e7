package sim

import (
	"strings"
	"testing"
	"time"
)

// killAfterClaim kills p once its first claim of a lease of the given kind is on the server.
func (w *world) killAfterClaim(p *process, kind string) {
	claim := w.holdRequest(p, matchRequest(operationReplace, "buckets/"+kind))
	w.deliverRequest(claim, delivery{})
	w.runUntil("the claim exists", func() bool { return claim.server.disk[claim.path] != nil })
	w.killProcess(p)
}

// killLeader leaves the offer of a dead leader as the oldest one.
func (w *world) killLeader(winner *client) {
	w.killProcess(w.holdMergeEntry(w.addClone(false), winner).process)
}

// An older file has an earlier time, so the server's clock seems to run, and every claim seems to be new.
func TestTakeoverLeaseExpiresAfterTheServerClockHasStopped(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		clients, s := w.addClones(2), w.servers[0]
		w.killLeader(winner)
		s.stopFileTimes()
		w.killAfterClaim(w.startSyncs(clients[:1])[0], "takeover")
		for path, claim := range s.disk {
			if strings.Contains(path, "takeover") {
				older := *claim
				older.modTime = claim.modTime.Add(-time.Hour)
				s.disk["buckets/clock"] = &older
			}
		}
		w.requireSavedWithin(15*time.Second, w.startSyncs(clients[1:]))
	})
}

func TestTakeoverDoesNotWaitForAHungLeaseServer(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		w.retryTimeout = 30 * time.Second
		clients := w.addClones(1)
		w.killLeader(winner)
		w.checkHangDuringRequest(w.startSyncs(clients)[0], matchRequest(operationReplace, "buckets/takeover"))
	})
}

func TestCatchUpDoesNotWaitForAHungLeaseServerOnFormat2(t *testing.T) {
	for hungRequestIndex := range 4 { // the claim, its list, its deletion and the first poll
		runDirected(t, 2, func(w *world, _ *client) {
			upload, others := w.holdCatchUp(w.servers[0])
			w.killProcess(upload.process)
			w.retryTimeout = 30 * time.Second
			requestCount := 0
			w.checkHangDuringRequest(w.startSyncs(others[:1])[0], func(r *request) bool {
				if strings.Contains(r.path, "catch-up") || (requestCount > 0 && r.path == "buckets") {
					requestCount++
				}
				return requestCount > hungRequestIndex
			})
		})
	}
}

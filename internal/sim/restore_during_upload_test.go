package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The server is restored between the two slices of a push. The repeated appends of the second slice then extend the
// pack beyond the lost first one, so that the file sizes show no loss.
func TestPushIsNotSavedAfterARestoreRemovesAProvedSlice(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, downtime := range []time.Duration{0, 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("servers=%d,downtime=%s", serverCount, downtime), func(t *testing.T) {
				runDirected(t, serverCount, func(w *world, lab *client) {
					s := w.servers[0]
					backup := s.disk.copyFiles()
					w.runCommand(lab, "commit", switchTo(lab.branch), w.commitKeys(1), switchTo(sharedBranch), w.commitKeys(9))
					p := w.startCommand(lab, "push", pushEverything)
					held := w.holdSliceAppends(p, s, 1)
					s.replaceDisk(backup, downtime)
					for _, r := range held {
						w.deliverRequest(r, delivery{isRefused: downtime > 0, isReplyLost: downtime == 0})
					}
					w.require(w.waitForExit(p).status != bkv.PushSaved, "the push is saved without its first slice")
					w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
				})
			})
		}
	}
}

// The lost slice is that of the previous push, and an attempt whose reply is an error takes its place.
func TestPushIsNotSavedIfItsFailedAttemptHidesAShortPack(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		backup[lengthsPath] = s.disk[lengthsPath].copyFile()
		s.replaceDisk(backup, 0)
		p := w.startPush(lab, 30)
		for _, r := range w.holdSliceAppends(p, s, 0) {
			w.deliverRequest(r, delivery{isReplyError: true})
		}
		w.requireStatus(p, bkv.PushPartial)
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// A copy of the clone appends a longer slice at the offsets of the lost one.
func TestPushIsNotSavedIfACopiedCloneReplacesItsLostSlice(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		s, copied := w.servers[0], w.copyClient(lab)
		backup := s.disk.copyFiles()
		p := w.startPush(lab, 1)
		entry := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, time.Second)
		s.replaceDisk(backup, 0)
		rival := w.startPush(copied, 30)
		w.holdRequest(rival, isCommitAppend)
		w.killProcess(rival)
		w.deliverRequest(entry, delivery{})
		w.requireStatus(p, bkv.PushPartial)
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// holdSliceAppends returns, undelivered, the two appends of the slice at sliceIndex among those that p sends to s.
func (w *world) holdSliceAppends(p *process, s *server, sliceIndex int) (held []*request) {
	matches := skipMatches(2*sliceIndex, matchRequest(operationAppend, "packs/"))
	w.intercept = func(r *request) bool {
		isHeld := r.process == p && r.server == s && matches(r)
		if isHeld {
			held = append(held, r)
		}
		return isHeld
	}
	w.runUntil("a slice of "+p.name, func() bool { return len(held) == 2 })
	w.intercept = nil
	return held
}

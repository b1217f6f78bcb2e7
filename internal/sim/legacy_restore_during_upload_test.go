package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// The server is restored between the two slices of a push. The repeated appends of the second slice then extend the
// pack beyond the lost first one, so that the file sizes show no loss.
func TestPushIsNotSavedAfterARestoreRemovesAProvedSliceOnFormat2(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, downtime := range []time.Duration{0, 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("servers=%d,downtime=%s", serverCount, downtime), func(t *testing.T) {
				runDirectedOnEachFormat(t, serverCount, func(w *world, lab *client) {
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
func TestPushIsNotSavedIfItsFailedAttemptHidesAShortPackOnFormat2(t *testing.T) {
	runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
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

// Every slice is committed before the entry that moves the ref, which names only the last. A part in another pack
// is then lost, or overwritten so that the file keeps its size.
func TestPushIsNotSavedAfterARestoreRemovesACommittedPartOnFormat2(t *testing.T) {
	for _, keepsSize := range []bool{false, true} {
		runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
			s, other := w.servers[1], w.addClone(false)
			w.sizes.Part, w.killsBackgroundSteps = 300, true
			p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(5)), pushBranch)
			isRefUpdate := func(r *request) bool { return isCommitAppend(r) && hasUpdate(r) }
			w.intercept = func(r *request) bool { // the second server's upload commits its lengths meanwhile
				isDelayed := isRefUpdate(r) && r.server != s
				if isDelayed {
					w.deliverRequest(r, delivery{delay: w.lockTimeout * 2 / 3})
				}
				return isDelayed
			}
			w.runUntil("the head on server0", func() bool { return len(w.servers[0].auditor.accepted[p.name]) > 0 })
			held := w.holdRequest(p, func(r *request) bool { return isRefUpdate(r) && r.server == s })
			entry := newLogState().extendTo(held.data)[0]
			w.require(len(entry.Slices) == 0, "the last entry commits %d slices, expected 0", len(entry.Slices))
			w.pauseProcess(p, time.Second)
			w.pushOwnBranch(other) // after contention, a push does not list the packs
			parts := slices.DeleteFunc(p.listCommittedSlices(s), func(part lengthlog.Slice) bool { return part.Pack == entry.Updates[0].Slice.Pack })
			contents := s.disk.copyFiles()
			if clear(contents.getData(getDataPath(parts[0].Pack))[parts[0].DataOffset-8:]); !keepsSize {
				delete(contents, getDataPath(parts[0].Pack))
			}
			s.replaceDisk(contents, 0)
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushPartial)
			w.killsBackgroundSteps = false
			w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
		})
	}
}

func (p *process) listCommittedSlices(s *server) (committed []lengthlog.Slice) {
	for _, record := range newLogState().extendTo(s.disk.getData(lengthsPath)) {
		if record.Author == p.name {
			committed = append(committed, record.Slices...)
		}
	}
	return committed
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

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// A push is killed before it has checked its packs, and its entry lands after a part is lost. The next command finds
// the head on the server, in a pack that is intact.
func TestRepeatedPushIsNotSavedIfAPartOfTheInterruptedPushIsLostOnFormat2(t *testing.T) {
	for name, repeatPush := range map[string]step{"push": pushBranch, "sync": syncBranch} {
		t.Run(name, func(t *testing.T) {
			runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
				s := w.servers[1]
				w.sizes.Part, w.killsBackgroundSteps = 300, true
				p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(5)), pushBranch)
				held := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) && hasUpdate(r) })
				w.killProcess(p)
				w.runUntilIdle()
				entry := newLogState().extendTo(held.data)[0]
				isInHeadPack := func(part lengthlog.Slice) bool { return part.Pack == entry.Updates[0].Slice.Pack }
				contents := s.disk.copyFiles()
				delete(contents, getDataPath(slices.DeleteFunc(entry.Slices, isInHeadPack)[0].Pack))
				s.replaceDisk(contents, 0)
				w.deliverRequest(held, delivery{})
				w.runUntilIdle()

				w.requireStatus(w.startCommand(lab, name, repeatPush), bkv.PushPartial)
				w.killsBackgroundSteps = false
				w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
			})
		})
	}
}

func TestOnlyTheFirstSyncAfterAnInterruptedPushReadsItsUploadOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.completeKilledPush(lab)
		w.runCommand(lab, "fetch", fetchEverything)
		for syncIndex := range 2 {
			p := w.startCommand(lab, "sync", syncBranch)
			read := w.tryHoldRequest(p, func(r *request) bool {
				return matchRequest(operationRead, ".data")(r) || (syncIndex > 0 && matchRequest(operationList, "packs")(r))
			})
			w.require((read != nil) == (syncIndex == 0), "sync %d reads the upload or lists the packs: %t", syncIndex, read != nil)
			if read != nil {
				w.deliverRequest(read, delivery{})
			}
			w.requireSuccess(p)
		}
	})
}

// This is a control for hasLostOtherCopy: an earlier process's lost copy does not excuse the loss of a push's own.
func TestCheckOfASavedPushRequiresTheUploadThatItCommitted(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit", w.commitKeys(1))
		w.runUntilIdle()
		backup, copied := s.disk.copyFiles(), w.copyClient(lab)
		w.runCommand(lab, "push", pushBranch)
		w.runUntilIdle()
		w.restoreServer(s, backup.copyFiles())
		w.runFor(5 * time.Second)
		p := w.startCommand(copied, "push", pushBranch)
		w.requireStatus(p, bkv.PushSaved)
		w.require(!s.hasUploads(p, w.getLastCommit(), backup), "hasUploads accepts a disk without the upload of %s", p.name)
	})
}

// The push has read the head, and its size check then passes because of the marker of a repair that has given the
// head up. That repair is complete, so only its epoch shows it.
func TestPushIsNotUpToDateIfARepairAcceptsTheLossOfItsHeadMeanwhileOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPushAcrossAcceptedLoss(lab)
		w.require(w.waitForExit(p).err != nil, "the status is %q without an error, although the head is lost", p.status)
	})
}

// startPushAcrossAcceptedLoss returns a push of lab whose head a repair has given up between its read of the length
// record and its size check.
func (w *world) startPushAcrossAcceptedLoss(lab *client) *process {
	s, operator := w.servers[0], w.addClone(false)
	w.killsBackgroundSteps = true
	w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
	w.runUntilIdle()
	s.truncateData(s.getDurableRefs()[sharedRef].Slice)

	p := w.startCommand(lab, "push", pushBranch)
	held := w.holdRequest(p, matchRequest(operationStat, ".data"))
	w.runUntil("the read of the length record", func() bool { return p.hasReadRecord[0] })
	const pauseDuration = 10 * time.Second
	pauseEnd := w.getElapsed() + pauseDuration
	w.pauseProcess(p, pauseDuration)
	w.acceptLoss(operator)
	w.require(w.getElapsed() < pauseEnd, "the push has resumed before the end of the repair")
	w.deliverRequest(held, delivery{})
	return p
}

// A fence starts an epoch although nothing is lost, so it must not fail a size check that has used no marker.
func TestRepeatedPushIsUpToDateIfAFenceOverlapsItsSizeCheck(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		operator := w.addClone(false)
		w.killsBackgroundSteps = true
		w.completeKilledPush(lab)

		p := w.startCommand(lab, "push", pushBranch)
		read := w.holdRequest(p, matchRequest(operationRead, ".data"))
		w.pauseProcess(p, 5*time.Second)
		w.runCommand(operator, "repair", repairRemote(false))
		w.require(hasNewEpoch(w.servers[0]), "the repair has started no epoch")
		w.deliverRequest(read, delivery{})
		w.requireStatus(p, bkv.PushUpToDate)
	})
}

// completeKilledPush kills a push of lab, and then delivers its commit entry.
func (w *world) completeKilledPush(lab *client) {
	p := w.startPush(lab, 1)
	held := w.holdRequest(p, isCommitAppend)
	w.killProcess(p)
	w.deliverRequest(held, delivery{})
	w.runUntilIdle()
}

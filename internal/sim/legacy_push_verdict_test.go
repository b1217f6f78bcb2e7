package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// completeKilledPushOfParts kills a push of several parts by lab, and then delivers the entry that moves the ref. It
// returns the slice of the head, and a part in another pack.
func (w *world) completeKilledPushOfParts(lab *client) (head, part lengthlog.Slice) {
	w.sizes.Part, w.killsBackgroundSteps = 300, true
	p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(5)), pushBranch)
	held := w.holdRequest(p, func(r *request) bool { return isCommitAppend(r) && hasUpdate(r) })
	w.killProcess(p)
	w.deliverRequest(held, delivery{})
	w.runUntilIdle()
	entry := newLogState().extendTo(held.data)[0]
	head = entry.Updates[0].Slice
	return head, slices.DeleteFunc(entry.Slices, func(other lengthlog.Slice) bool { return other.Pack == head.Pack })[0]
}

// truncateData truncates the data file of slice at the start of that slice.
func (s *server) truncateData(slice lengthlog.Slice) {
	contents := s.disk.copyFiles()
	dataFile := contents[getDataPath(slice.Pack)]
	dataFile.data, dataFile.durableLength = dataFile.data[:slice.DataOffset], int(slice.DataOffset)
	s.replaceDisk(contents, 0)
}

// zeroData overwrites the data of slice with zeros, as a truncate does that extends a short pack.
func (s *server) zeroData(slice lengthlog.Slice) {
	contents := s.disk.copyFiles()
	clear(contents.getData(getDataPath(slice.Pack))[slice.DataOffset:][:slice.DataLength])
	s.replaceDisk(contents, 0)
}

// acceptLoss runs a repair that gives the lost heads of the only server up, and returns that server to service.
func (w *world) acceptLoss(operator *client) {
	w.waitForExit(w.startCommand(operator, "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true})))
	s := w.servers[0]
	w.require(hasNewEpoch(s) && !s.getDurableSummary().IsStale(), "the repair has not returned the server to service")
}

// The pack of a vanished entry also appears short. Reading the record again to explain that must not hide the repair.
func TestRepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheckOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, operator, other := w.servers[0], w.addClone(false), w.addClone(false)
		_, part := w.completeKilledPushOfParts(lab)
		w.runCommand(operator, "maintain", runCompleteUpkeep)
		w.runCommand(other, "switch", switchTo(other.branch))
		durableRecord := s.disk[lengthsPath].copyFile()
		w.abandonUnsyncedEntry(other, 1)

		p := w.startCommand(lab, "push", pushBranch)
		held := w.holdRequest(p, func(r *request) bool {
			return matchRequest(operationList, "packs")(r) || matchRequest(operationStat, getDataPath(part.Pack))(r)
		})
		w.pauseProcess(p, 10*time.Second)
		s.disk[lengthsPath] = durableRecord
		s.truncateData(part)
		w.acceptLoss(operator)
		w.require(w.getElapsed() < p.pausedUntil, "the push has resumed before the end of the repair")
		w.deliverRequest(held, delivery{})
		w.requireCorruption(p)
	})
}

func TestPushIsNotUpToDateIfItCannotReadTheEpochOfAMarker(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p := w.startPushAcrossAcceptedLoss(lab)
		held := w.holdRequest(p, matchRequest(operationRead, lengthsPath))
		w.refuseConnections(lab, w.servers[0])
		w.deliverRequest(held, delivery{isRefused: true})
		w.requireStatus(p, bkv.PushUnknown)
	})
}

func TestNewCommitIsNotSavedIfAPartOfTheInterruptedPushIsLostOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		_, part := w.completeKilledPushOfParts(lab)
		w.runCommand(lab, "fetch", fetchEverything)
		losePart := func() { w.servers[0].truncateData(part) }
		w.requireCorruption(w.startContendedPush(lab, losePart, w.commitKeys(1), pushBranch), getDataPath(part.Pack))
	})
}

func TestRepeatedPushDetectsZerosInTheLastSliceOfTheInterruptedPushOnFormat2(t *testing.T) {
	for _, hasFence := range []bool{false, true} {
		runOnFormat1(t, 1, func(w *world, lab *client) {
			operator := w.addClone(false)
			head, _ := w.completeKilledPushOfParts(lab)
			if hasFence {
				w.requireSuccess(w.startUpgrade(operator))
			}
			w.servers[0].zeroData(head)
			w.requireCorruption(w.startCommand(lab, "push", pushBranch), getDataPath(head.Pack))
			w.requireCorruption(w.startCommand(operator, "list", listRemote))
		})
	}
}

func TestSyncChecksItsMergedOfferAfterAFenceOnFormat2(t *testing.T) {
	runOnFormat1(t, 1, func(w *world, first *client) {
		author := w.addClone(false)
		w.killsBackgroundSteps = true
		p := w.startCommand(author, "commit, sync", w.commitKeys(1), syncBranch)
		offer := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, time.Second)
		w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
		w.deliverRequest(offer, delivery{})

		mergeUpload := w.holdRequest(p, matchRequest(operationAppend, "packs/"))
		w.pauseProcess(p, 10*time.Second)
		w.runCommand(first, "commit, sync", w.commitKeys(1), syncBranch)
		w.requireSuccess(w.startUpgrade(first))
		slice := newLogState().extendTo(offer.data)[0].Updates[0].Slice
		w.servers[0].zeroData(slice)
		w.deliverRequest(mergeUpload, delivery{isRefused: true})
		w.requireCorruption(p, getDataPath(slice.Pack))
	})
}

// The committed lengths cover the slice of a void entry, because a copy of the clone has committed that range.
func TestVoidEntryReportsNoLossIfACopiedCloneHasCommittedItsRange(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.runUntilIdle()
		s, copied := w.servers[0], w.copyClient(lab)
		before := s.disk.copyFiles()
		p := w.startPush(lab, 1)
		entry := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 2*time.Second)
		for _, path := range before.listNonemptyFiles("packs/") {
			s.disk[path] = before[path]
		}
		w.runCommand(copied, "commit, push", switchTo(copied.branch), w.commitKeys(30), pushBranch)
		s.sealPacksOf(entry.data)
		w.deliverRequest(entry, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}

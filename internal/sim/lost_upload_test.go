package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// In these tests a server loses a slice that an earlier command of the clone has sent, or that a push links to.

// landKilledPush kills the push p at its first entry, and then delivers that. It returns the address of the entry.
func (w *world) landKilledPush(p *process) slice.Address {
	w.killsBackgroundSteps = true
	entry := w.holdRequest(p, isCommitAppend)
	w.killProcess(p)
	w.deliverRequest(entry, delivery{})
	w.runUntilIdle()
	return getEntryMove(entry).Slice
}

// giveUpLostCommits runs a repair that accepts the loss of head, and returns the only server to service.
func (w *world) giveUpLostCommits(operator *client, head savedHead) {
	w.runCommand(operator, "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true}))
	w.require(w.servers[0].getStoreView().readFile("absent") != nil, "the repair has accepted no loss of commit %.8s", head.commit)
}

func TestRepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationRead, ".data"), func(w *world, lab *client, hold func(*process) *request) {
		s, operator, other := w.servers[0], w.addClone(false), w.addClone(false)
		part, head := w.listParts(w.landKilledPush(w.startPushOfParts(lab, 5)))[0], w.getLastCommit()
		w.runCommand(other, "switch", switchTo(other.branch))
		w.abandonUnsyncedEntry(other, 1)
		p := w.startCommand(lab, "push", pushBranch)
		held := hold(p)
		if held == nil {
			return
		}
		w.runWhilePaused(p, func() {
			s.losePower(nil, 0)
			s.truncateSlice(part)
			w.giveUpLostCommits(operator, head)
		})
		w.deliverRequest(held, delivery{})
		w.requireErrorOrServed(p, head)
	})
}

// requireErrorOrServed waits for p, which may succeed only if the first server has all of head.
func (w *world) requireErrorOrServed(p *process, head savedHead) {
	if w.waitForExit(p).err == nil {
		w.requireServed(w.servers[0], head)
	}
}

// startPushAcrossRepair returns a repeated push of lab, whose head a repair has given up during its first read of a data file.
func (w *world) startPushAcrossRepair(lab *client) (*process, savedHead) {
	s, operator := w.servers[0], w.addClone(false)
	w.killsBackgroundSteps = true
	w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
	w.runUntilIdle()
	s.truncateSlice(s.getHeadAddress(sharedRef))
	head, p := w.getLastCommit(), w.startCommand(lab, "push", pushBranch)
	held := w.holdRequest(p, matchRequest(operationRead, ".data"))
	w.runWhilePaused(p, func() { w.giveUpLostCommits(operator, head) })
	w.deliverRequest(held, delivery{})
	return p, head
}

// The push has read the head before the repair, and then finds its slice listed in "absent".
func TestPushIsNotUpToDateIfARepairAcceptsTheLossOfItsHeadMeanwhile(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) { w.requireErrorOrServed(w.startPushAcrossRepair(lab)) })
}

func TestPushIsNotUpToDateIfItCannotReadTheSnapshotOfARepair(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		p, _ := w.startPushAcrossRepair(lab)
		held := w.holdRequest(p, matchRequest(operationRead, "/state"))
		w.refuseConnections(lab, w.servers[0])
		w.deliverRequest(held, delivery{isRefused: true})
		w.requireStatus(p, bkv.PushUnknown)
	})
}

// A repair fences every record although nothing is lost.
func TestRepeatedPushSucceedsIfARepairOverlapsIt(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		operator := w.addClone(false)
		address := w.landKilledPush(w.startPush(lab, 1))
		p := w.startCommand(lab, "push", pushBranch)
		held := hold(p)
		if held == nil { // No repair overlaps this push.
			w.requireStatus(p, bkv.PushUpToDate)
			return
		}
		w.runWhilePaused(p, func() { w.runCommand(operator, "repair --admit", runRepair(bkv.RepairOptions{Admit: true})) })
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
		// A push that meets the new epoch sends its upload again, in a new move.
		expected, entries := bkv.PushUpToDate, w.servers[0].auditor.getVisible().listEntries(sharedRef)
		if entries[len(entries)-1].update.GetLastMove().Slice != address {
			expected = bkv.PushSaved
		}
		w.requireStatus(p, expected)
	})
}

func TestNewCommitIsNotSavedIfAPartOfTheInterruptedPushIsLost(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		part := w.listParts(w.landKilledPush(w.startPushOfParts(lab, 5)))[0]
		w.runCommand(lab, "fetch", fetchEverything)
		p := w.startContendedPush(lab, func() { w.servers[0].truncateSlice(part) }, w.commitKeys(1), pushBranch)
		w.requireCorruption(p, getDataFileName(part))
	})
}

func TestRepeatedPushDetectsZerosInTheLastSliceOfTheInterruptedPush(t *testing.T) {
	for _, hasNewEpoch := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			operator := w.addClone(false)
			address, head := w.landKilledPush(w.startPushOfParts(lab, 5)), w.getLastCommit()
			if hasNewEpoch {
				w.runCommand(operator, "repair --admit", runRepair(bkv.RepairOptions{Admit: true}))
			}
			w.servers[0].zeroSlice(address)
			p := w.startCommand(lab, "push", pushBranch)
			if w.requireLossOrResend(p, head, address); p.err != nil {
				w.requireCorruption(w.startCommand(operator, "list", listRemote))
			}
		})
	}
}

// Another sync has merged the offer, and a repair has started a new epoch, before the offer's slice is lost.
func TestSyncChecksItsMergedOfferAfterAFence(t *testing.T) {
	runDirected(t, 1, func(w *world, first *client) {
		s, author := w.servers[0], w.addClone(false)
		w.killsBackgroundSteps = true
		w.runCommand(author, "commit", w.commitKeys(1))
		head, p := w.getLastCommit(), w.startCommand(author, "sync", syncBranch)
		w.loseRace(p, first, w.commitKeys(1))
		offer := w.holdOffer(p)
		w.deliverRequest(offer, delivery{})
		mergeUpload := w.holdRequest(p, isDataAppend)
		w.runWhilePaused(p, func() {
			w.runCommand(first, "commit, sync", w.commitKeys(1), syncBranch)
			w.require(s.holdsHead(head), "the other sync has not merged the offer")
			w.runCommand(first, "repair --admit", runRepair(bkv.RepairOptions{Admit: true}))
			s.zeroSlice(decodeItem(offer).Address)
		})
		w.deliverRequest(mergeUpload, delivery{isRefused: true})
		w.requireLossOrResend(p, head, decodeItem(offer).Address)
	})
}

// A push is killed before it has checked its slices, and its entry lands after a part is lost.
func TestRepeatedPushIsNotSavedIfAPartOfTheInterruptedPushIsLost(t *testing.T) {
	for name, repeatPush := range map[string]step{"push": pushBranch, "sync": syncBranch} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				s, p := w.servers[1], w.startPushOfParts(lab, 5)
				w.killsBackgroundSteps = true
				entry := w.holdRequest(p, matchServer(1, isCommitAppend))
				w.killProcess(p)
				w.runUntilIdle()
				s.deletePackFiles(w.listParts(getEntryMove(entry).Slice)[0])
				w.deliverRequest(entry, delivery{})
				w.runUntilIdle()
				w.requirePartialOrResend(w.startCommand(lab, name, repeatPush), s, w.getLastCommit())
				w.killsBackgroundSteps = false
				w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
			})
		})
	}
}

func TestOnlyTheFirstSyncAfterAnInterruptedPushReadsItsUpload(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.landKilledPush(w.startPush(lab, 1))
		w.runCommand(lab, "fetch", fetchEverything)
		isPackRequest := func(r *request) bool { return !r.isWrite() && strings.Contains(r.path, "/packs") }
		for syncIndex := range 2 {
			count := w.countRequests(isPackRequest, func() { w.runCommand(lab, "sync", syncBranch) })
			w.require((count > 0) == (syncIndex == 0), "sync %d reads or lists packs %d times", syncIndex, count)
		}
	})
}

// The bit rot is in parts that no head needs, so the server stays in service. The push writes those again.
func TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, p := w.servers[1], w.startPushOfParts(lab, 30)
		entry := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.runUntilIdle()
		for _, part := range w.listParts(getEntryMove(entry).Slice)[:12] {
			s.zeroSlice(part)
		}
		s.hasLostData = false
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		w.runCommand(lab, "verify, status", verifyRemote, requireHealthyServers)
	})
}

// No entry names the upload of a refused push, and the next sync would link to it.
func TestSyncUploadsAgainARefusedPushWhoseSliceIsLost(t *testing.T) {
	for lossCount := 1; lossCount <= 2; lossCount++ {
		runDirected(t, 2, func(w *world, lab *client) {
			author := w.addClone(false)
			p := w.startPush(author, 1)
			entry, head := w.holdRequest(p, isCommitAppend), w.getLastCommit()
			w.runWhilePaused(p, func() { w.requireStatus(w.startPush(lab, 1), bkv.PushSaved) })
			w.deliverRequest(entry, delivery{})
			w.requireStatus(p, bkv.PushRefused)
			w.runUntilIdle()
			for _, s := range w.servers[:lossCount] {
				s.zeroSlice(getEntryMove(entry).Slice)
			}
			w.runCommand(lab, "maintain", runCompleteUpkeep)
			w.requireStatus(w.startCommand(author, "sync", syncBranch), bkv.PushSaved)
			for _, s := range w.servers {
				w.requireServed(s, head)
			}
		})
	}
}

// The clone has stored the upload of each refused push, and can build on none of them in the new epoch.
func TestSyncSucceedsAfterManyRefusedPushesAndAFence(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		other := w.addClone(false)
		w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
		for range 60 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushRefused)
		}
		w.runCommand(other, "repair --admit, remote gc", runRepair(bkv.RepairOptions{Admit: true}), collectGarbage)
		w.requireStatus(w.startCommand(lab, "sync", syncBranch), bkv.PushSaved)
	})
}

func TestPushChecksThePacksThatItLinksTo(t *testing.T) {
	for _, keyCount := range []int{0, 1} {
		runDirected(t, 1, func(w *world, _ *client) {
			s, lab := w.servers[0], w.addClone(false)
			linked, steps := s.getHeadAddress(sharedRef), []step{switchTo(lab.branch), pushBranch}
			if keyCount > 0 {
				steps = slices.Insert(steps, 1, w.commitKeys(keyCount))
			}
			w.requireCorruption(w.startContendedPush(lab, func() { s.deletePackFiles(linked) }, steps...), getDataFileName(linked))
			w.requireCorruption(w.startCommand(lab, "list", listRemote))
		})
	}
}

// pushBehindCopy copies c, and lets c push again. It returns the copy, and the copy's last slice.
func (w *world) pushBehindCopy(c *client) (*client, slice.Address) {
	w.runUntilIdle()
	copied, address := w.copyClient(c), w.servers[0].getHeadAddress(sharedRef)
	w.pushOwnBranch(c)
	w.runUntilIdle()
	return copied, address
}

// Healing leaves the corrupt bytes in the data file, to which the copy appends.
func TestPushToAHealedPackIsSaved(t *testing.T) {
	for _, isMarker := range []bool{false, true} {
		runDirected(t, 2, func(w *world, lab *client) {
			s := w.servers[1]
			copied, address := w.pushBehindCopy(lab)
			if s.recordLoss(); isMarker {
				s.getSliceBytes(address)[slice.MarkerSize-1] ^= 1
			} else {
				s.getSliceBytes(address)[address.Length-1] ^= 1
			}
			w.require(w.runHealing([]*client{w.addClone(true)}), "the pair has not healed")
			s.hasLostData = false
			w.requireStatus(w.startPush(copied, 1), bkv.PushSaved)
		})
	}
}

// After a restore of packs/, a slice of equal length can take the range of the one that the push links to.
func TestPushDetectsAnotherSliceInTheRangeOfItsLastOne(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		copied, address := w.pushBehindCopy(lab)
		foreign := address
		foreign.Digest[0] ^= 1
		s.zeroSlice(address)
		copy(s.getSliceBytes(address), slice.EncodeMarker(foreign))
		copy(s.getSliceBytes(address)[address.Length-slice.TrailerSize:], slice.EncodeTrailer(foreign))
		w.requireStatus(w.startPush(copied, 1), bkv.PushPartial)
	})
}

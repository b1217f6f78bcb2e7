package sim

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// A collection may delete the upload of a paused push. That is no loss, also if the push then sends no entry, as its tag needs both servers.
func TestCollectionDuringAPushFlagsNoServer(t *testing.T) {
	for _, isTagPush := range []bool{false, true} {
		forEachRequest(t, 2, isAnyRequest, func(w *world, operator *client, hold func(*process) *request) {
			lab, push := w.addClone(false), step(pushBranch)
			if w.retryTimeout = 10 * time.Second; isTagPush {
				defer w.refuseConnections(lab, w.servers[1])()
				push = pushContestedTag(lab, disputedTag)
			}
			p := w.startCommand(lab, "commit, push", w.commitKeys(1), push)
			held := hold(p)
			if held == nil {
				return
			}
			w.pauseProcess(p, 3*time.Second)
			w.runCommand(operator, "remote gc", collectGarbage)
			w.deliverRequest(held, delivery{})
			w.waitForExit(p)
		})
	}
}

// The auditor requires that the repeated push has made the entry and a note durable, although a fetch has seen the head.
func TestPushAfterAFetchOfItsProvisionalHeadIsDurable(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		forEachRequest(t, serverCount, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
			p := w.startPush(lab, 1)
			held := hold(p)
			if held == nil {
				return
			}
			w.killProcess(p)
			w.deliverRequest(held, delivery{isUnsynced: true})
			w.runUntilIdle()
			w.loseClientPower(lab)
			w.runCommand(lab, "pull, push", pullBranches(sharedBranch), pushBranch)
			held.server.losePower(nil, 0)
			w.checkSavedHeads()
		})
	}
}

// The bytes of the failed fsync stay readable while others build on them, and become zeros at the remount.
func TestFailedSyncOfAnyAppendLosesNoSavedPush(t *testing.T) {
	isSynced := func(r *request) bool {
		return r.operation == operationAppend && !r.isUnsynced && strings.HasPrefix(r.path, storePrefix)
	}
	for _, isReplyLost := range []bool{false, true} {
		forEachRequest(t, 2, isSynced, func(w *world, lab *client, hold func(*process) *request) {
			other := w.addClone(false)
			w.servers[0].isSerial, w.servers[1].isSerial = true, true
			p := w.startPush(lab, 1)
			held := hold(p)
			if held == nil {
				return
			}
			w.deliverRequest(held, delivery{failsSync: true, isReplyLost: isReplyLost})
			w.waitForExit(p)
			w.waitForExit(w.startCommand(other, "commit, sync", w.commitKeys(1), syncBranch))
			held.server.losePower(nil, 0)
			w.checkSavedHeads()
		})
	}
}

func TestMaintenanceEndsAfterALostReplyToAnyWrite(t *testing.T) {
	forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.deliverRequest(held, delivery{isReplyLost: true})
		}
		w.requireSuccess(p)
	})
}

// A leader appends heartbeats to the file of its claim, which must not pass for the progress of that claim.
func TestSyncsEndAfterALostReplyToAnyItemOfTheOffers(t *testing.T) {
	for skippedCount := range 12 {
		runDirected(t, 2, func(w *world, _ *client) {
			clients := w.addClones(4)
			w.requireSavedWithin(time.Minute, w.startSyncs(clients))
			isTarget, isInjected := skipMatches(skippedCount, matchRequest(operationAppend, "offers/")), false
			w.intercept = func(r *request) bool {
				if isInjected || !isTarget(r) {
					return false
				}
				isInjected = true
				w.deliverRequest(r, delivery{isReplyLost: true})
				return true
			}
			for !isInjected {
				w.requireSavedWithin(5*time.Minute, w.startSyncs(clients))
			}
		})
	}
}

func TestBitRotInOneByteOfAnEntryLosesNothing(t *testing.T) {
	for offset := 0; offset < 2*(windowSize+anchorSize); offset += 13 {
		runDirected(t, 1, func(w *world, _ *client) {
			s := w.servers[0]
			s.replaceDisk(s.disk, 0)
			s.disk.getData(s.disk.findStore() + "/" + getRecordPath(sharedRef))[offset] ^= 1
			reader := w.addClient()
			reader.forbidsPartial = true
			w.runCommand(reader, "clone, read", readValues(1))
			w.requireStatus(w.startPush(reader, 1), bkv.PushSaved)
			w.checkRedundancy()
		})
	}
}

func TestBitRotInBothFramesOfAnEntryStopsEveryWriter(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, outdated := w.servers[0], w.addClone(false)
		recordPath := s.disk.findStore() + "/" + getRecordPath(sharedRef)
		start := len(s.disk.getData(recordPath))
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(recordPath)[start+anchorSize:][:2*windowSize-anchorSize])
		w.requireCorruption(w.startPush(outdated, 1))
		w.requireCorruption(w.startCommand(w.addClient(), "clone"))
	})
}

// The restore removes the seal, and a copy of the clone could append where the late truncate cuts.
func TestLateTruncateAfterAnAnnouncedRestoreLosesNoSavedPush(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		s, copied := w.servers[1], w.copyClient(lab)
		backup := s.disk.copyFiles()
		p := w.startPush(lab, 3)
		w.deliverRequest(w.holdRequest(p, func(r *request) bool { return r.server == s && matchRequest(operationAppend, ".data")(r) }), delivery{isTorn: true})
		late := w.holdRequest(p, matchRequest(operationTruncate, ".data"))
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(renameStore(backup, storePrefix+"restored"), 0)
		w.runCommand(copied, "commit, repair, sync", w.commitKeys(3), repairRemote(false), syncBranch)
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.checkRepairedServer(s)
	})
}

// The auditor requires that a server which the repeated push counts has the whole upload.
func TestRepeatedPushIsNotSavedWithoutAnyPartOfTheInterruptedOne(t *testing.T) {
	for fileIndex, isDone := 0, false; !isDone; fileIndex++ {
		for _, hasEntry := range []bool{false, true} {
			runDirected(t, 1, func(w *world, lab *client) {
				s, earlier := w.servers[0], w.servers[0].disk.copyFiles()
				w.sizes.Part = 300
				p := w.startPush(lab, 12)
				entry := w.holdRequest(p, isCommitAppend)
				if w.killProcess(p); hasEntry {
					w.deliverRequest(entry, delivery{})
				}
				w.runUntilIdle()
				names := slices.DeleteFunc(s.disk.listNonemptyFiles("packs/"), func(name string) bool { return path.Ext(name) != ".data" || earlier[name] != nil })
				isDone = fileIndex == len(names)-1
				s.replaceDisk(s.disk, 0)
				delete(s.disk, names[fileIndex])
				if w.waitForExit(w.startCommand(lab, "push", pushBranch)).err != nil {
					w.runCommand(lab, "repair, push", repairRemote(false), pushBranch)
				}
				w.runCommand(w.addClient(), "clone, read", readValues(1))
			})
		}
	}
}

func TestVerifyAcceptsAPowerLossThatRemovesAProvisionalEntry(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		verifier := w.addClone(false)
		entry := w.abandonUnsyncedEntry(lab, 3)
		p := w.startCommand(verifier, "verify", verifyRemote)
		if held := hold(p); held != nil {
			entry.server.losePower(nil, 0)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

func TestLateWriteOfMaintenanceChangesNoValue(t *testing.T) {
	forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		p := w.startCommand(w.addClone(true), "maintain", runCompleteUpkeep)
		late := hold(p)
		if late == nil {
			return
		}
		w.killProcess(p)
		w.runCommand(lab, "commit, push, maintain", w.commitKeys(5), pushBranch, runCompleteUpkeep)
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.runCommand(w.addClone(true), "read, verify", readValues(1), verifyRemote)
	})
}

// The repeated push finds its head on one server, and a descendant on the other. It may not confirm that descendant.
func TestRepeatedPushConfirmsNoDescendantThatOneServerLacks(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		reader, second := w.addClone(false), w.servers[1]
		killAtSecondEntry := func(p *process) *request {
			entry := w.holdRequest(p, func(r *request) bool { return r.server == second && isCommitAppend(r) })
			w.killProcess(p)
			return entry
		}
		w.deliverRequest(killAtSecondEntry(w.startPush(lab, 1)), delivery{})
		w.runUntilIdle()
		author := w.addClone(false)
		killAtSecondEntry(w.startPush(author, 1))
		w.runCommand(lab, "push", pushBranch)
		w.runUntilIdle()
		w.landUnsynced(killAtSecondEntry(w.startCommand(author, "push", pushBranch)))
		w.runCommand(reader, "pull, push", pullBranches(sharedBranch), pushBranch)
	})
}

// A push creates the directory of its record without an fsync, so a power loss can remove it between two listings.
func TestListingAcceptsADirectoryThatAPowerLossRemoves(t *testing.T) {
	runDirected(t, 1, func(w *world, _ *client) {
		s := w.servers[0]
		directory := s.disk.findStore() + "/heads/00"
		s.disk[directory] = &file{isDirectory: true, hasUnsyncedEntry: true}
		p := w.startCommand(w.addClient(), "clone")
		listing := w.holdRequest(p, matchRequest(operationList, directory))
		s.losePower(nil, 0)
		w.deliverRequest(listing, delivery{})
		w.requireSuccess(p)
	})
}

package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// The leader's session still has the server of the offers file in service, and only the fork that merges has read the flag.
func TestSyncEndsIfAServerIsRestoredAtAnyRequest(t *testing.T) {
	isMergeRequest := func(r *request) bool {
		return r.server.index == 0 && r.operation != operationStat && (isRecordPath(r.path) || strings.Contains(r.path, "/offers/"))
	}
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, isFlagged := range []bool{false, true} {
			forEachRequest(t, serverCount, isMergeRequest, func(w *world, first *client, hold func(*process) *request) {
				s, backup := w.servers[0], w.servers[0].disk.copyFiles()
				w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
				lab := w.addClone(false)
				w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
				w.retryTimeout = 10 * time.Second
				p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
				w.loseRace(p, first, w.commitKeys(1))
				held, start := hold(p), w.getElapsed()
				if held != nil {
					w.pauseProcess(p, 2*time.Second)
					maps.Copy(backup, s.disk.selectFiles("offers"))
					s.replaceDisk(backup, 0)
					w.history.exemptCount, w.history.lastExemptProcess = len(w.history.saved), w.processCount
					if isFlagged {
						w.waitForExit(w.startCommand(first, "fetch", fetchEverything))
					}
					w.deliverRequest(held, delivery{})
				}
				w.waitForExit(p)
				w.require(w.getElapsed()-start < time.Minute, "the sync took %s, expected less than 1m", w.getElapsed()-start)
			})
		}
	}
}

// selectFiles returns a copy of the files and directories whose path in the store directory begins with prefix.
func (d disk) selectFiles(prefix string) disk {
	selected := d.copyFiles()
	maps.DeleteFunc(selected, func(name string, _ *file) bool { return !strings.HasPrefix(trimStore(name), prefix) })
	return selected
}

// omitFiles returns a copy of d without the result of selectFiles.
func (d disk) omitFiles(prefix string) disk {
	remaining := d.copyFiles()
	maps.DeleteFunc(remaining, func(name string, _ *file) bool { return strings.HasPrefix(trimStore(name), prefix) })
	return remaining
}

func TestPushIsRefusedIfItsUnacknowledgedEntryIsBehindItsWindow(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		p := w.startPush(w.addClone(false), 1)
		held := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, time.Second)
		w.requireStatus(w.startPush(winner, 1), bkv.PushSaved)
		w.deliverRequest(held, delivery{isReplyLost: true})
		w.requireStatus(p, bkv.PushRefused)
	})
}

// After the repair only the first move of the branch "base" names the slice with its first commit: its last move has the substitute of
// a lost slice of the branch "child", and that substitute lacks the lost links.
func TestCloneFindsAnObjectThatOnlyAnEarlierMoveReaches(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit, push", switchTo("base"), w.commitKeys(1), pushBranch)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		w.runCommand(lab, "commit, push", w.commitKeys(1), pushBranch)
		w.runCommand(lab, "commit, push", switchTo("child"), w.commitKeys(1), pushBranch)
		w.runUntilIdle()
		contents, record := combineDisks(s.disk, backup), s.auditor.getHeadPath("heads/base")
		contents[record] = backup[record]
		w.restoreServer(s, contents)
		w.stopFaults()
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
		s.disk = s.disk.omitFiles("buckets/")
		for _, isLazy := range []bool{false, true} {
			w.runCommand(w.addClone(isLazy), "read, verify", readValues(1), verifyClone)
		}
	})
}

func TestAdmissionAcceptsARetiredDirectoryBesideAStaleMember(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		backup := w.servers[0].disk.copyFiles()
		for _, s := range w.servers {
			s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		}
		w.runCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		w.servers[0].replaceDisk(backup, 0)
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// The auditor requires that the intact server is not flagged.
func TestStepFlagsTheServerThatHasLostTheHistoryOfItsDivergedHead(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, rival, operator := w.servers[1], w.addClone(false), w.addClone(false)
		reconnect := w.refuseConnections(rival, s)
		w.requireStatus(w.startPush(rival, 1), bkv.PushPartial)
		reconnect()
		reconnect = w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		upload := s.auditor.locateUpload(sharedRef)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		s.replaceDisk(s.disk, 0)
		clear(upload.getBytes(s.disk))
		w.waitForExit(w.startCommand(operator, "maintenance step", runUpkeepStep))
		w.require(s.auditor.wasFlaggedAfterLoss(), "the step has not flagged server1")
	})
}

func TestPushDetectsASliceThatLosesTheEndOfItsTrailer(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, p := w.servers[1], w.startPush(lab, 1)
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
		contents := s.disk.copyFiles()
		data := contents[s.auditor.locateUpload(sharedRef).path]
		data.data, data.durableLength = data.data[:len(data.data)-1], len(data.data)-1
		s.replaceDisk(contents, 0)
		w.deliverRequest(held, delivery{})
		w.requireStatus(p, bkv.PushPartial)
	})
}

// The leader, which is the sync itself, links to the offer and reads only the trailer of its last slice.
func TestSyncIsNotSavedIfAPartOfItsOfferIsLost(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		s, lab := w.servers[1], w.addClone(false)
		w.sizes.Part = 300
		p := w.startCommand(lab, "commit, sync", w.commitKeys(20), syncBranch)
		w.loseRace(p, winner, w.commitKeys(1))
		held := w.holdRequest(p, matchRequest(operationAppend, "offers/"))
		s.replaceDisk(w.omitParts(s.disk, p), 0)
		w.deliverRequest(held, delivery{})
		w.require(w.waitForExit(p).status != bkv.PushSaved || s.auditor.wasFlaggedAfterLoss(), "%s is saved without a part of its upload", p.name)
	})
}

// Without the index file, only the markers name the slices of a pack that the stale member lacks. The auditor checks its return to service.
func TestReturnToServiceCopiesASliceWhoseMarkerIsReadAsZeros(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		source, target := w.servers[0], w.servers[1]
		stem := trimStore(strings.TrimSuffix(source.auditor.locateUpload(sharedRef).path, "data"))
		source.disk = source.disk.omitFiles(stem + "index")
		operator := w.addClone(false)
		w.pushOwnBranch(operator)
		w.pushOwnBranch(operator)
		w.runUntilIdle()
		target.replaceDisk(renameStore(target.disk.omitFiles(stem), storePrefix+w.drawName()), 0)
		p := w.startCommand(operator, "repair --quick", repairRemote(true))
		held := w.holdRequest(p, func(r *request) bool { return r.server == source && matchRequest(operationRead, stem+"data")(r) })
		data := source.disk[held.path].data
		source.disk[held.path].data = make([]byte, len(data))
		w.deliverRequest(held, delivery{})
		next := w.tryHoldRequest(p, func(r *request) bool {
			return r.server == source && r.operation == operationRead && strings.Contains(r.path, stem)
		})
		source.disk[held.path].data = data
		w.deliverRequest(next, delivery{})
		w.requireSuccess(p)
	})
}

func TestStepCopiesAgainAnEntryThatAPowerLossHasRemovedSinceTheLastStep(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator := w.servers[1], w.addClone(false)
		p := w.startPush(lab, 1)
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
		w.killProcess(p)
		w.landUnsynced(held)
		for range 2 { // the second step reads the note that the first has added
			w.runCommand(operator, "maintenance step", runUpkeepStep)
		}
		maps.DeleteFunc(s.disk, func(name string, _ *file) bool { return strings.HasPrefix(trimStore(name), "buckets/") })
		s.losePower(nil, 0)
		for range 2 {
			w.expireLocks()
			w.runCommand(operator, "maintenance step", runUpkeepStep)
		}
		w.require(s.holdsHead(w.getLastCommit()), "server1 lacks the head of server0")
	})
}

func TestRepairFindsAZeroedEntryThatALaterOneFollows(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			w.runUntilIdle()
			length := len(w.servers[0].disk.getData(w.servers[0].auditor.getHeadPath(sharedRef)))
			operator := w.addClone(false)
			w.requireStatus(w.startPush(operator, 1), bkv.PushSaved)
			w.runUntilIdle()
			for _, s := range w.servers {
				s.replaceDisk(s.disk, 0)
				clear(s.disk.getData(s.auditor.getHeadPath(sharedRef))[:length-windowSize/8])
				s.hasHadBitRot = true
			}
			w.admitsEachRestore = false
			w.runCommand(operator, "repair", repairRemote(false))
			w.runCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
		})
	}
}

func TestSyncForgetsACorruptSliceThatNoMoveReachesAnyMore(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, backup, operator := w.servers[0], w.servers[0].disk.copyFiles(), w.addClone(false)
		w.corruptPartialPush(w.addClone(false))
		w.requireCorruption(w.startCommand(operator, "verify", verifyRemote))
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "repair", repairRemote(false))
		w.runCommand(operator, "commit, sync, status", w.commitKeys(1), syncBranch, requireSavedStatus)
	})
}

// The reader's cursor precedes the note of the partial push, so the restored feed shows no change.
func TestFetchPushesBackAPartialPushThatItHasReadBeforeItsNote(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, reader := w.servers[0], w.addClone(false)
		reader.forbidsPartial = true
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		backup, p := s.disk.copyFiles(), w.startCommand(reader, "fetch", fetchEverything)
		held := w.holdRequest(p, func(r *request) bool {
			return r.operation == operationRead && r.length > anchorSize && r.path == s.auditor.getHeadPath(sharedRef)
		})
		w.pauseProcess(p, 2*time.Second)
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.deliverRequest(held, delivery{})
		w.requireSuccess(p)
		s.replaceDisk(backup, 0)
		w.runCommand(reader, "fetch", fetchEverything)
		w.require(s.holdsHead(w.getLastCommit()), "the fetch has not pushed the head back")
	})
}

// Only the clone's state has the address of the slice once a power loss has removed the entry.
func TestLazyCloneReadsAVanishedProvisionalHeadAfterItsOwnPowerLoss(t *testing.T) {
	for drawCount := range 8 { // the power loss of a clone keeps a random part of its unsynced writes
		runDirected(t, 1, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			reader, p := w.addClone(true), w.startPush(lab, 3)
			held := w.holdRequest(p, isCommitAppend)
			w.killProcess(p)
			w.landUnsynced(held)
			w.runCommand(reader, "pull", func(p *process, r *bkv.Repository) error {
				_, err := r.Pull(p.ctx, bkv.PullOptions{Branch: sharedBranch}) // no note names the entry
				return err
			})
			head := held.server.getStoreView().getHead(sharedRef)
			w.random.Perm(drawCount + 1)
			w.loseClientPower(reader)
			held.server.losePower(nil, 0)
			w.runCommand(reader, "fetch, read", fetchEverything, readCommits([]bkv.Hash{head}))
		})
	}
}

// The offer links to the upload of the branch "side" for its first commit, although the head of that upload is no ancestor of the offer.
func TestSyncIsNotSavedIfAnEarlierUploadThatItsOfferLinksToIsLost(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		s, lab := w.servers[1], w.addClone(false)
		w.sizes.Part = 300
		earlier := w.startCommand(lab, "commit, push", w.commitKeys(20), switchTo("side"), w.commitKeys(1), pushBranch)
		w.holdRequest(earlier, isCommitAppend)
		w.killProcess(earlier)
		p := w.startCommand(lab, "commit, sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch)
		w.loseRace(p, winner, w.commitKeys(1))
		held := w.holdRequest(p, matchRequest(operationAppend, "offers/"))
		s.replaceDisk(w.omitParts(s.disk, earlier), 0)
		w.deliverRequest(held, delivery{})
		w.require(w.waitForExit(p).status != bkv.PushSaved || s.auditor.wasFlaggedAfterLoss(), "%s is saved without a part that its offer reaches", p.name)
	})
}

// omitParts returns a copy of d without the data files of those parts of sender that have neither commits nor links.
func (w *world) omitParts(d disk, sender *process) disk {
	contents := d.copyFiles()
	maps.DeleteFunc(contents, func(_ string, f *file) bool {
		address, isValid := slice.DecodeMarker(f.data)
		return isValid && address.CommitLength == 0 && w.getSlice(address).sender == sender && len(w.getSlice(address).header.Links) == 0 &&
			address.GetEnd() == int64(len(f.data))
	})
	w.require(len(contents) < len(d), "%s has sent no part in a pack of its own", sender.name)
	return contents
}

// Without its table, the records of a slice give its hashes, and a corrupt record that still decodes gives a wrong one.
func TestCloneFindsEachObjectOfASliceThatWasIndexedWhileItsTableWasCorrupt(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, address := w.servers[0], w.servers[0].getHeadAddress(sharedRef)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		operator := w.addClone(true)
		w.runUntilIdle()
		s.replaceDisk(s.disk.omitFiles("buckets/").omitFiles(getPackStem(address.Pack)+".index"), 0)
		data := s.getStoreView().readFile(getDataFileName(address))
		clear(data[address.GetRecordsOffset()+w.getSlice(address).header.GetRecordsLength()-1 : address.Length])
		w.waitForExit(w.startCommand(operator, "maintenance step", runUpkeepStep))
		w.require(len(s.getStoreView().listFiles("buckets/objects/")) > 0, "the step has written no index")
		copy(data, w.getSlice(address).data)
		w.runCommand(w.addClone(true), "read", readValues(1))
	})
}

package sim

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/transport"
)

var isObjectIndexWrite = matchRequest(operationReplace, "buckets/objects/")

// holdIndexWrite starts a maintenance step of c, which has pushes to index, and returns its first write of the index undelivered.
func (w *world) holdIndexWrite(c *client) *request {
	for range 5 {
		w.requireStatus(w.startPush(c, 1), bkv.PushSaved)
	}
	return w.holdRequest(w.startCommand(c, "step", runUpkeepStep), isObjectIndexWrite)
}

func (w *world) countIndexWrites(c *client, command step) int {
	return w.countRequests(isObjectIndexWrite, func() { w.runCommand(c, "maintenance", command) })
}

func TestOneOfSeveralConcurrentStepsWritesTheIndex(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		for range 5 {
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.addClone(false)
		}
		writers := map[*process]bool{}
		w.intercept = func(r *request) bool {
			if isObjectIndexWrite(r) {
				writers[r.process] = true
			}
			return false
		}
		for _, c := range w.clients {
			w.startCommand(c, "step", runUpkeepStep)
			w.runFor(2 * time.Millisecond)
		}
		w.runUntilIdle()
		w.require(len(writers) == 1, "%d clients wrote to the index, expected 1", len(writers))
	})
}

func TestLeaseOfAKilledClientExpires(t *testing.T) {
	for _, hasStoppedTimes := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			if hasStoppedTimes {
				w.servers[0].stopFileTimes()
			}
			other := w.addClone(false)
			w.killProcess(w.holdIndexWrite(lab).process)
			w.require(w.countIndexWrites(other, runUpkeepStep) == 0, "a step wrote to the index without the lease")
			w.expireLocks()
			w.require(w.countIndexWrites(other, runUpkeepStep) > 0, "the lease has not expired")
		})
	}
}

func TestMaintainIgnoresTheLease(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		other := w.addClone(false)
		w.killProcess(w.holdIndexWrite(lab).process)
		w.require(w.countIndexWrites(other, runCompleteUpkeep) > 0, "maintain did not write to the index")
	})
}

func TestLeaseOfAStalledStepExpires(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.retryTimeout = time.Hour
		other, stalled := w.addClone(false), w.holdIndexWrite(lab).process
		writeCount := 0
		w.intercept = func(r *request) bool {
			if isObjectIndexWrite(r) && r.process != stalled {
				writeCount++
			}
			return isObjectIndexWrite(r) && r.process == stalled
		}
		w.runFor(11 * time.Minute)
		w.require(!stalled.isFinished, "the stalled step has ended with %v", stalled.err)
		w.runCommand(other, "step", runUpkeepStep)
		w.require(writeCount > 0, "the lease has not expired")
		w.killProcess(stalled)
	})
}

func TestStepThatYieldsDuringAnOutageDeletesItsLease(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.retryTimeout, w.lockTimeout = 30*time.Second, time.Minute
		step, hasYielded := w.holdIndexWrite(lab).process, false
		w.intercept = func(r *request) bool {
			hasYielded = hasYielded || matchRequest(operationDelete, "buckets/lease-")(r)
			return true
		}
		fetch := w.startCommand(lab, "fetch", fetchEverything)
		w.runUntil("the deletion of the lease", func() bool { return hasYielded })
		w.runFor(3 * time.Second)
		w.intercept = nil
		w.requireSuccess(fetch)
		w.requireSuccess(step)
		leases := w.servers[0].getStoreView().listFiles("buckets/lease-")
		w.require(len(leases) == 0, "the step has left %s", leases)
	})
}

func TestSyncMakesAStepDueOnlyIfAServerLacksData(t *testing.T) {
	for name, script := range map[string]func(*world, *client){
		"intact": func(w *world, lab *client) { w.requireStatus(w.startPush(lab, 1), bkv.PushSaved) },
		"lagging": func(w *world, lab *client) {
			defer w.refuseConnections(lab, w.servers[1])()
			w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		},
		"restored": func(w *world, lab *client) {
			backup := w.servers[0].disk.copyFiles()
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.servers[0].replaceDisk(backup, 0)
		},
		"both stale": func(w *world, lab *client) {
			backups := []disk{w.servers[0].disk.copyFiles(), w.servers[1].disk.copyFiles()}
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			for index, s := range w.servers {
				s.replaceDisk(backups[index], 0)
			}
			w.requireCorruption(w.startCommand(lab, "list", listRemote))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				reader := w.addClone(false)
				script(w, lab)
				count := w.countRequests((*request).isWrite, func() { w.startCommand(w.addClient(), "clone") })
				w.require(count == 0 || name == "restored", "a clone sent %d writes", count)
				count = w.countRequests(matchRequest(operationAppend, "buckets/lease-"), func() { w.startCommand(reader, "sync", syncBranch) })
				w.require((count == 0) == (name == "intact"), "a lease was claimed %d times", count)
				w.runCommand(lab, "repair", repairRemote(false)) // lab may have the only copy
			})
		})
	}
}

// Later maintenance deletes the files that the held manifest names.
func TestLateReplacementOfADerivedFileChangesNoValue(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationReplace, "buckets/"), func(w *world, lab *client, hold func(*process) *request) {
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		late := hold(p)
		if late == nil {
			return
		}
		w.killProcess(p)
		for range 12 {
			w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
		}
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.runCommand(w.addClone(true), "fetch, read, verify", fetchEverything, readValues(1), verifyRemote)
	})
}

func TestLazyReadSurvivesTheDeletionOfItsIndexRun(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
		p := w.startCommand(w.addClone(true), "read", readValues(1))
		held := w.holdRequest(p, func(r *request) bool {
			return strings.HasPrefix(trimStore(r.path), objectindex.Directory+"/") && !objectindex.IsManifest(trimStore(r.path))
		})
		w.runWhilePaused(p, func() {
			for count := 0; count < 4 && held.server.disk[held.path] != nil; count++ {
				w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
			}
		})
		w.require(held.server.disk[held.path] == nil, "%s was not deleted", held.path)
		w.deliverRequest(held, delivery{})
		w.requireSuccess(p)
	})
}

func TestMaintenanceThatOverlapsARepairReportsNoCorruption(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationRead, "buckets/"), func(w *world, lab *client, hold func(*process) *request) {
		repairer := w.addClone(false)
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.requireSuccess(w.startPush(lab, 1))
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.runWhilePaused(p, func() { w.runCommand(repairer, "repair --admit", runRepair(bkv.RepairOptions{Admit: true})) })
			held.server.deleteDerivedFiles()
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

// The step stores its feed cursors, which must not pass the notes of the push.
func TestReplicationCopiesAPushThatLandsDuringAStep(t *testing.T) {
	isRefRequest := func(r *request) bool { return r.server.index == 1 && r.server.auditor.showsHeads(r.path) }
	forEachRequest(t, 2, isRefRequest, func(w *world, lab *client, hold func(*process) *request) {
		w.killsBackgroundSteps = true
		maintainer := w.addClone(false)
		w.refuseConnections(lab, w.servers[0])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		p := w.startCommand(maintainer, "maintenance step", runUpkeepStep)
		held := hold(p)
		if held == nil {
			return
		}
		w.runWhilePaused(p, func() {
			w.deliverRequest(held, delivery{})
			w.requireStatus(w.startCommand(lab, "commit, push", w.commitKeys(1), switchTo(lab.branch), pushEverything), bkv.PushPartial)
		})
		w.requireSuccess(p)
		w.runCommand(maintainer, "maintenance step", runUpkeepStep)
		w.require(maps.Equal(w.servers[0].auditor.getDurableHeads(), w.servers[1].auditor.getDurableHeads()), "the servers have different heads")
	})
}

func TestListingThatOmitsAPackFileIsNoLoss(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		omittedCount := 0
		w.intercept = func(r *request) bool {
			if !matchServer(0, matchRequest(operationList, "/packs/"))(r) {
				return false
			}
			result := r.server.applyRequest(r)
			omittedCount += len(result.entries)
			result.entries = slices.DeleteFunc(result.entries, func(entry transport.FileInfo) bool { return path.Ext(entry.Name) == ".data" })
			omittedCount -= len(result.entries)
			w.sendReply(r, delivery{}, result)
			return true
		}
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.expireLocks()
		w.runCommand(lab, "maintain, status, verify", runCompleteUpkeep, requireHealthyServers, verifyRemote)
		w.require(omittedCount > 0, "no listing has omitted a data file")
	})
}

func TestMissingCommitStaysListedDuringTheNextScrub(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationReplace, "buckets/scrub"), func(w *world, lab *client, hold func(*process) *request) {
		s, operator := w.servers[0], w.addClone(false)
		for _, value := range []string{"1", "2", "3"} {
			w.runCommand(lab, "commit, push", commitValue("key", value), pushBranch)
		}
		w.runUntilIdle()
		address := s.getHeadAddress(sharedRef)
		s.recordLoss()
		s.getSliceBytes(address)[address.GetRecordsOffset()+w.getSlice(address).header.GetRecordsLength()-1] ^= 1
		w.waitForExit(w.startCommand(operator, "maintenance step", runUpkeepStep))
		w.require(w.lacksCommits(operator), "the scrub has not found the missing commit")
		w.runForDays(8)
		p := w.startCommand(operator, "maintenance step", runUpkeepStep)
		if held := hold(p); held != nil {
			w.killProcess(p)
			w.deliverRequest(held, delivery{})
		}
		w.runUntilIdle()
		w.require(w.lacksCommits(operator), "the missing commit is no longer listed")
	})
}

// The recovery of a schedule runs verify, whose findings direct maintenance. Here no command reads the corrupt byte before the scrub.
func TestScrubAloneHealsBitRotInAnyPartOfASlice(t *testing.T) {
	for offset, isInSlice := int64(0), true; isInSlice; offset += 37 {
		runDirected(t, 2, func(w *world, lab *client) {
			s, address := w.servers[offset%2], w.servers[0].getHeadAddress(sharedRef)
			w.runCommand(lab, "maintain", runCompleteUpkeep)
			w.runUntilIdle()
			s.replaceDisk(s.disk, 0)
			s.getStoreView().readFile(getDataFileName(address))[offset] ^= 0xff
			isInSlice = offset+37 < address.Length
			w.runForDays(8)
			for range 3 {
				w.runCommand(lab, "maintenance step", runUpkeepStep)
			}
			w.require(s.getStoreView().hasSlice(address), "server%d has no intact copy of %s after bit rot at %d", s.index, address, offset)
		})
	}
}

func TestStepCopiesAgainAKilledHealersEntryThatAPowerLossRemoves(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator, reconnect := w.servers[1], w.addClone(false), w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		p := w.startCommand(w.addClone(false), "maintenance step", runUpkeepStep)
		held := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.landUnsynced(held)
		w.expireLocks()
		for range 2 { // the second step reads the note that the first has added
			w.runCommand(operator, "maintenance step", runUpkeepStep)
		}
		s.disk = s.disk.omitFiles("buckets/")
		s.losePower(nil, 0)
		for range 2 {
			w.expireLocks()
			w.runCommand(operator, "maintenance step", runUpkeepStep)
		}
		w.require(s.holdsHead(w.getLastCommit()), "server1 lacks the head of server0")
	})
}

// Each read of the end of the last batch is corrupt, also after the rebuild of the catalog.
func TestRepeatedCorruptionOfTheCatalogIsNoLoss(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		isProgressRead := func(r *request) bool {
			return matchRequest(operationRead, "buckets/catalog")(r) && r.offset == 0 && r.length == int64(len(r.server.getStoreView().readFile("buckets/catalog")))
		}
		corruptionCount := 0
		for held := w.tryHoldRequest(p, isProgressRead); held != nil; held = w.tryHoldRequest(p, isProgressRead) {
			data := held.server.getStoreView().readFile("buckets/catalog")
			clear(data[len(data)/4 : len(data)/2])
			corruptionCount++
			w.deliverRequest(held, delivery{})
		}
		w.require(corruptionCount >= 2 && !errors.Is(p.err, bkv.ErrCorrupt), "maintain has ended with %v after %d corruptions", p.err, corruptionCount)
		w.runCommand(lab, "maintain", runCompleteUpkeep)
	})
}

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/objectindex"
)

// requireOutOfService checks that a new client refuses s, even without the other server's evidence.
func (w *world) requireOutOfService(s *server) {
	reader := w.addClient()
	reconnect := w.refuseConnections(reader, w.servers[1-s.index])
	w.requireCorruption(w.startCommand(reader, "clone"))
	reconnect()
}

// The held entry may start a fence or complete one.
func TestLateFenceDoesNotReturnARestoredServerToService(t *testing.T) {
	isSecondEntry := func(r *request) bool { return r.server.index == 1 && isServiceAppend(r) }
	forEachRequest(t, 2, isSecondEntry, func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[1]
		w.killsBackgroundSteps = true
		p := w.startCommand(w.addClone(true), "repair", repairRemote(true))
		late := hold(p)
		if late == nil {
			return
		}
		w.killProcess(p)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "fetch", fetchEverything) // sets the stale flag
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.requireOutOfService(s)
		w.killsBackgroundSteps = false
	})
}

// A power loss could otherwise keep the push's entry without the fence, which counts as corruption.
func TestPushMakesAFenceDurableBeforeItAppendsInItsEpoch(t *testing.T) {
	isOfNewEpoch := func(r *request) bool {
		return matchRequest(operationAppend, lengthsPath)(r) && newLogState().extendTo(r.data)[0].Epoch > 1
	}
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		s, dead := w.servers[0], w.addClone(false)
		w.abandonPush(dead) // so that the push also appends a seal
		p := w.startCommand(w.addClone(true), "repair", repairRemote(true))
		fence := w.holdRequest(p, isOfNewEpoch)
		w.killProcess(p)
		w.expireLocks()

		p = w.startPush(lab, 1)
		held := hold(p)
		if held == nil {
			return
		}
		w.landUnsynced(fence)
		fenceEnd := len(s.disk.getData(lengthsPath))
		w.intercept = func(r *request) bool {
			isFenceDurable := len(s.disk.getDurableData(lengthsPath)) >= fenceEnd
			w.require(isFenceDurable || !isOfNewEpoch(r), "%s, although the fence is not durable", r)
			return false
		}
		w.deliverRequest(held, delivery{})
		w.requireStatus(p, bkv.PushSaved)
	})
}

// Later maintenance deletes the files that the held checkpoint root or manifest names.
func TestLateReplacementOfADerivedFileChangesNoValueOnFormat2(t *testing.T) {
	isReplacement := matchRequest(operationReplace, "buckets/")
	forEachRequest(t, 1, isReplacement, func(w *world, lab *client, hold func(*process) *request) {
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

func TestLazyReadSurvivesTheDeletionOfItsIndexRunOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
		p := w.startCommand(w.addClone(true), "read", readValues(1))
		held := w.holdRequest(p, func(r *request) bool {
			return strings.HasPrefix(r.path, objectindex.Directory+"/") && !objectindex.IsManifest(r.path)
		})
		w.pauseProcess(p, 10*time.Second)
		w.runCommand(lab, "commit, push, maintain", w.commitKeys(1), pushBranch, runCompleteUpkeep)
		w.require(!slices.Contains(held.server.disk.listPaths(), held.path), "%s was not deleted", held.path)
		w.deliverRequest(held, delivery{})
		w.requireSuccess(p)
	})
}

// A lookup searches every slice that an entry names, also if a seal has voided the entry.
func TestHalfFinishedRollbackCausesNoWarningOfCorruptionOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
		reader := w.addClone(true)
		p := w.startPush(lab, 3)
		late := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.runUntilIdle()
		before := s.disk.copyFiles()
		w.expireLocks()
		w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
		w.runUntilIdle()

		// A second attempt of the append to the data file lands after the truncate.
		path := "packs/" + newLogState().extendTo(late.data)[0].Slices[0].Pack.String() + ".data"
		repeated := *late
		repeated.replies = make(chan reply, 1)
		repeated.path, repeated.data = path, before.getData(path)[len(s.disk.getData(path)):]
		w.require(len(repeated.data) > 0, "%s was not truncated", path)
		w.deliverRequest(&repeated, delivery{})
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		warnings := w.runCommand(reader, "read", readValues(1)).warnings
		w.require(len(warnings) == 0, "the read warned of %q", warnings)
	})
}

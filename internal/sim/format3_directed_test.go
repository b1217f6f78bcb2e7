package sim

import (
	"strings"
	"testing"
	"time"
)

// forEachRequestOfFormat3 is forEachRequest on format 3, whatever the default is.
func forEachRequestOfFormat3(t *testing.T, serverCount int, matches matcher, script func(w *world, first *client, hold func(*process) *request)) {
	t.Helper()
	t.Setenv("BKV_TEST_FORMAT", "3")
	forEachRequest(t, serverCount, matches, script)
}

// A collection may delete the upload of a paused push. That is no loss, also if the push then sends no entry, as its tag needs both servers.
func TestCollectionDuringAPushFlagsNoServer(t *testing.T) {
	for _, isTagPush := range []bool{false, true} {
		forEachRequestOfFormat3(t, 2, isAnyRequest, func(w *world, operator *client, hold func(*process) *request) {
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
		forEachRequestOfFormat3(t, serverCount, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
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
		forEachRequestOfFormat3(t, 2, isSynced, func(w *world, lab *client, hold func(*process) *request) {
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
	forEachRequestOfFormat3(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.deliverRequest(held, delivery{isReplyLost: true})
		}
		w.requireSuccess(p)
	})
}

// A leader appends heartbeats to the file of its claim, which must not pass for the progress of that claim.
func TestSyncsEndAfterALostReplyToAnyItemOfTheOffers(t *testing.T) {
	t.Setenv("BKV_TEST_FORMAT", "3")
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

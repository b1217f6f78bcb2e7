package sim

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The index file lists the last slice at the offset that its writer had planned, where the data file has that of a copy of the clone.
func TestVerifyAcceptsADisplacedSliceWithoutASideFile(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		copied := w.copyClient(lab)
		displaced := w.startPush(copied, 3)
		held := w.holdRequest(displaced, matchRequest(operationAppend, ".data"))
		w.killProcess(displaced)
		w.pushOwnBranch(lab)
		w.deliverRequest(held, delivery{})
		w.runUntilIdle()
		p := w.startPush(lab, 1)
		w.holdRequest(p, matchRequest(operationReplace, "packs/"))
		w.killProcess(p)
		w.runUntilIdle()
		w.runCommand(w.addClient(), "clone, verify", verifyRemote)
	})
}

// The killed push has sent the lost commit of "b" again, so the next one does too. The auditor checks the closure of each move.
func TestPushSendsAResentCommitAgainOnlyWithABranchThatHasIt(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runCommand(lab, "commit, push", switchTo("a"), w.commitKeys(1), switchTo(sharedBranch), switchTo("b"), w.commitKeys(1), pushBranch)
		w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		w.loseDiskAndRepair(w.servers[0])
		p := w.startCommand(lab, "push", pushBranch)
		w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.requireStatus(w.startCommand(lab, "push", pushEverything), bkv.PushSaved)
	})
}

// The reader has seen the move before the collection, which has listed its side file and has not marked it. The auditor checks the delete.
func TestPushLinksToNoVanishedMoveThatACollectionIsDeleting(t *testing.T) {
	for serverCount := 2; serverCount >= 1; serverCount-- {
		runDirected(t, serverCount, func(w *world, operator *client) {
			w.killsBackgroundSteps, w.retryTimeout = true, time.Minute
			s, reader, writer := w.servers[0], w.addClone(false), w.startPush(w.addClone(false), 3)
			isAppend := func(r *request) bool { return r.server == s && matchRequest(operationAppend, ".data")(r) }
			w.deliverRequest(w.holdRequest(writer, isAppend), delivery{isTorn: true})
			entry := w.holdRequest(writer, isCommitAppend)
			w.killProcess(writer)
			w.landUnsynced(entry)
			w.runCommand(reader, "pull", func(p *process, r *bkv.Repository) error {
				_, err := r.Pull(p.ctx, bkv.PullOptions{Branch: sharedBranch}) // no note names the entry
				return err
			})
			s.losePower(nil, 0)
			w.pushDuringDeletion(operator, reader)
		})
	}
}

// Only server0 has the slice of the partial push. The checks of the error's class permit no report of corruption.
func TestCollectionReportsNoUnreadableHeaderIfItsServerTimesOut(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		operator, reconnect := w.addClone(false), w.refuseConnections(lab, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		p := w.startCommand(operator, "remote gc", collectGarbage)
		w.intercept = func(r *request) bool { return r.server.index == 0 && matchRequest(operationRead, ".data")(r) }
		w.require(errors.Is(w.waitForExit(p).err, bkv.ErrUnreachable), "%s ended with %v, expected ErrUnreachable", p.name, p.err)
		w.intercept = nil
	})
}

// pushDuringDeletion saves a new commit of author between the last pass of a collection and its deletes.
func (w *world) pushDuringDeletion(operator, author *client) {
	collector := w.startCommand(operator, "remote gc", collectGarbage)
	var deletions []*request
	w.intercept = func(r *request) bool {
		isHeld := r.process == collector && matchRequest(operationDelete, "packs/")(r)
		if isHeld {
			deletions = append(deletions, r)
			w.pauseProcess(collector, 10*time.Second)
		}
		return isHeld
	}
	w.runUntil("a delete", func() bool { return len(deletions) > 0 })
	w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
	w.intercept = nil
	for _, held := range deletions {
		w.deliverRequest(held, delivery{})
	}
	w.requireSuccess(collector)
}

// The third push has sent the second commit again, with a link to the first upload. The auditor checks the deletes.
func TestResentUploadLinksToNoExpiredUploadThatACollectionIsDeleting(t *testing.T) {
	runDirected(t, 1, func(w *world, operator *client) {
		w.killsBackgroundSteps, w.retryTimeout = true, time.Minute
		s, author := w.servers[0], w.addClone(false)
		first := w.startPush(author, 1)
		w.deliverRequest(w.holdRequest(first, matchRequest(operationAppend, ".data")), delivery{isTorn: true})
		w.holdRequest(first, isCommitAppend)
		w.killProcess(first)
		w.runUntilIdle()
		packs := s.disk.selectFiles("packs")
		w.abandonPush(author)
		s.replaceDisk(s.disk.omitFiles("packs"), 0)
		maps.Copy(s.disk, packs)
		third := w.startCommand(author, "push", pushBranch)
		w.holdRequest(third, isCommitAppend)
		w.killProcess(third)
		w.pushDuringDeletion(operator, author)
	})
}

// Each collection restarts the push, and so does the deleted upload that its next attempt finds. The checks of the error's class
// permit no report of corruption once the push has no restart left.
func TestPushReportsNoCorruptionOfACollectedUpload(t *testing.T) {
	for barrierCount := range 3 {
		runDirected(t, 1, func(w *world, lab *client) {
			w.killsBackgroundSteps, w.retryTimeout = true, time.Hour
			operator, p := w.addClone(false), w.startPush(w.addClone(false), 1)
			for count := 0; ; count++ {
				held := w.tryHoldRequest(p, func(r *request) bool {
					return isCommitAppend(r) || (count < barrierCount && matchRequest(operationAppend, "heads/")(r))
				})
				if held == nil {
					return
				}
				w.pauseProcess(p, 4*time.Second)
				abandoned := w.startPush(lab, 1)
				w.holdRequest(abandoned, isCommitAppend)
				w.killProcess(abandoned)
				w.runCommand(operator, "remote gc", collectGarbage)
				w.deliverRequest(held, delivery{})
			}
		})
	}
}

package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// loseDiskAndRepair empties the disk of s, ends all partitions, and repairs the pair from a new client.
func (w *world) loseDiskAndRepair(s *server) {
	w.runUntilIdle()
	s.replaceDisk(newDisk(), 0)
	for _, c := range w.clients {
		c.partitions = [2]partition{}
	}
	w.runCommand(w.addClient(), "clone, repair", repairRemote(false))
	s.hasLostData = false
}

func TestLazyClonesPushAfterLosingEachOthersPartialPushes(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		clones := []*client{w.addClone(true), w.addClone(true)}
		for _, c := range clones {
			w.refuseConnections(c, w.servers[1])
			p := w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(20), pushBranch)
			w.requireStatus(p, bkv.PushPartial)
		}
		for index, c := range clones {
			w.runCommand(c, "pull", pullBranches(clones[1-index].branch))
		}
		w.loseDiskAndRepair(w.servers[0])
		for _, c := range clones {
			w.requireStatus(w.startCommand(c, "push", pushBranch), bkv.PushSaved)
		}
	})
}

func TestLazyCloneSurvivesTheLossOfAPushThatWasKilledAtAnyRequest(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		forEachRequest(t, 2, (*request).isWrite, func(w *world, author *client, hold func(*process) *request) {
			w.sizes.Part = 300
			lazy := w.addClone(true)
			p := w.startCommand(author, "commit, push", w.commitKeys(3), w.commitKeys(3), w.commitKeys(1), pushBranch)
			if hold(p) == nil {
				return
			}
			w.killProcess(p)
			w.runUntilIdle()
			if isPartitioned {
				w.refuseConnections(lazy, w.servers[1])
			}
			w.runCommand(lazy, "pull, commit", pullBranches(""), w.commitKeys(1))
			w.loseDiskAndRepair(w.servers[0])
			w.requireStatus(w.startCommand(lazy, "sync", syncBranch), bkv.PushSaved)
		})
	}
}

// The pushes outnumber those that a lazy clone downloads without evidence that they are unsaved.
func TestPushReportsASecondServerThatFailsAfterTheFirstCommit(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		lazy := w.addClone(true)
		for range 12 {
			p := w.startPush(author, 1)
			w.holdRequest(p, func(r *request) bool { return r.server.index == 1 && isCommitAppend(r) })
			reconnect := w.refuseConnections(author, w.servers[1])
			w.requireStatus(p, bkv.PushPartial)
			w.runUntilIdle()
			reconnect()
		}
		w.refuseConnections(lazy, w.servers[1])
		w.runCommand(lazy, "pull, commit", pullBranches(""), w.commitKeys(1))
		w.loseDiskAndRepair(w.servers[0])
		w.requireStatus(w.startCommand(lazy, "sync", syncBranch), bkv.PushSaved)
	})
}

// A lazy clone takes a commit that both servers have for saved, so no part with commits may overtake another part.
func TestInterruptedUploadLeavesNoCommitWithoutItsValues(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		w.sizes.Part = 300
		lazy := w.addClone(true)
		var steps []step
		for range 40 {
			steps = append(steps, w.commitKeys(1))
		}
		p := w.startCommand(author, "commit, push", append(steps, pushBranch)...)
		isDataAppend := matchRequest(operationAppend, ".data")
		stalled := w.holdRequest(p, func(r *request) bool { return r.server.index == 1 && isDataAppend(r) })
		w.intercept = func(r *request) bool { return r.path == stalled.path }
		w.waitForExit(p)
		w.intercept = nil
		w.require(p.status == bkv.PushPartial, "the status is %q (%v), expected partial", p.status, p.err)
		w.runCommand(lazy, "pull, commit", pullBranches(""), w.commitKeys(1))
		w.loseDiskAndRepair(w.servers[0])
		w.requireStatus(w.startCommand(lazy, "sync", syncBranch), bkv.PushSaved)
	})
}

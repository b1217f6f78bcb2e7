package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func pullSharedBranch(p *process, r *bkv.Repository) error {
	_, err := r.Pull(p.ctx, bkv.PullOptions{Branch: sharedBranch}) // no note names the entry of a killed push
	return err
}

// killAfterUnsyncedEntry leaves a provisional head of a push by c on the first server.
func (w *world) killAfterUnsyncedEntry(c *client) {
	p := w.startPush(c, 3)
	entry := w.holdRequest(p, isCommitAppend)
	w.killProcess(p)
	w.landUnsynced(entry)
}

func TestLazyCloneSavesACommitOnAKilledPushAfterAPowerLossAndACollection(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, operator *client) {
			w.killsBackgroundSteps = true
			lab := w.addClone(true)
			w.killAfterUnsyncedEntry(w.addClone(false)) // No saved push keeps the pack of a new clone.
			w.runCommand(lab, "pull, commit", pullSharedBranch, w.commitKeys(1))
			w.servers[0].losePower(nil, 0)
			w.runCommand(operator, "remote gc", func(p *process, r *bkv.Repository) error {
				_, err := r.CollectRemoteGarbage(p.ctx, bkv.RemoteGCOptions{IncludeRetained: true})
				return err
			})
			w.requireStatus(w.startCommand(lab, "sync", syncBranch), bkv.PushSaved)
		})
	}
}

func TestLazyPullSucceedsIfItsBarrierGetsNoReply(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, writer *client) {
			w.killsBackgroundSteps = true
			lab := w.addClone(true)
			w.killAfterUnsyncedEntry(writer)
			p, start := w.startCommand(lab, "pull", pullSharedBranch), w.getElapsed()
			w.holdRequest(p, matchRequest(operationAppend, "/heads/"))
			w.intercept = func(r *request) bool { return r.process == p && r.operation == operationAppend }
			w.requireSuccess(p)
			w.intercept = nil
			w.require(w.getElapsed()-start < 5*time.Second, "the pull took %s, expected less than 5s", w.getElapsed()-start)
		})
	}
}

func TestLazyPullOfARunningPushWritesNothing(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, writer *client) {
			w.killsBackgroundSteps = true
			lab, push := w.addClone(true), w.startPush(writer, 3)
			entry := w.holdRequest(push, isCommitAppend)
			w.landUnsynced(entry)
			p := w.startCommand(lab, "pull", pullSharedBranch)
			download := w.holdRequest(p, matchRequest(operationRead, ".data"))
			w.deliverRequest(entry, delivery{})
			w.requireStatus(push, bkv.PushSaved)
			writeCount := w.countRequests(func(r *request) bool { return r.process == p && r.isWrite() }, func() {
				w.deliverRequest(download, delivery{})
				w.requireSuccess(p)
			})
			w.require(writeCount == 0, "the pull has sent %d writes, expected 0", writeCount)
		})
	}
}

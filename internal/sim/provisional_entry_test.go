package sim

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/remotetest"
)

// The second server loses the unsynced entry of a killed push, which the reader has fetched from both servers.
func TestGCFreesNoValueOfAHeadThatOneServerHasOnlyProvisionally(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, reader := w.servers[1], w.addClone(false)
		var value strings.Builder
		for range 4000 {
			value.WriteString(w.drawName())
		}
		p := w.startCommand(lab, "commit, push", commitValue("key", value.String()), pushBranch)
		held := w.holdRequest(p, matchServer(1, isCommitAppend))
		w.killProcess(p)
		w.landUnsynced(held)
		w.runCommand(reader, "pull", func(p *process, r *bkv.Repository) error {
			_, err := r.Pull(p.ctx, bkv.PullOptions{Branch: sharedBranch}) // no note names the entry
			return err
		})
		s.losePower(nil, 0)
		reader.isLazy, reader.fetched = true, nil
		w.waitForExit(w.startCommand(reader, "gc", func(p *process, r *bkv.Repository) error {
			local := remotetest.GetStore(r).Local
			used := listUsedObjects(p.ctx, local)
			_, err := r.CollectGarbage(p.ctx, bkv.GCOptions{MaxSize: 1})
			freed, _ := objectwalk.ListAbsent(local, used)
			p.addCheck(func() { w.checkFreedObjects(p, p.number, freed) })
			return err
		}))
	})
}

// The push that restores a saved head is killed before the fsync of its entry.
func TestStatusIsHealthyOnlyIfARestoredHeadIsDurable(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator := w.servers[0], w.addClone(false)
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		saved := w.getLastCommit()
		w.runUntilIdle()
		w.restoreServer(s, backup)
		w.history.exemptCount, w.history.lastExemptProcess = len(w.history.saved), w.processCount
		w.runCommand(operator, "repair", repairRemote(false))
		p := w.startPush(lab, 1)
		held := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.landUnsynced(held)
		err := w.waitForExit(w.startCommand(lab, "remote status", requireHealthyRemote)).err
		w.require(err != nil || s.holdsHead(saved), "remote status succeeds, and no durable entry has the saved head")
	})
}

package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// requireHealthyServers is a step that fails the run unless every server's health is ok.
func requireHealthyServers(p *process, r *bkv.Repository) error {
	statuses, err := r.GetRemoteStatus(p.ctx, "")
	for _, status := range statuses {
		p.addCheck(func() {
			p.world.require(status.Health == bkv.ServerHealthy, "%s is %s: %s", status.URL, status.Health, status.Reason)
		})
	}
	return err
}

// startContendedPush starts steps on c, and calls changeDisk just before their first commit entry lands.
// Another client has pushed by then, so the push does not end with a sweep of all packs.
func (w *world) startContendedPush(c *client, changeDisk func(), steps ...step) *process {
	other := w.addClone(false)
	p := w.startCommand(c, "contended push", steps...)
	commit := w.holdRequest(p, isCommitAppend)
	w.pauseProcess(p, w.lockTimeout/6)
	w.pushOwnBranch(other)
	changeDisk()
	w.deliverRequest(commit, delivery{})
	return p
}

func TestImmediateRestoreOfAPushsOwnPackIsNoticed(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		path := s.auditor.locateUpload(sharedRef).path
		backup := s.disk.copyFiles()
		restoreDataFile := func() {
			s.replaceDisk(s.disk, 0)
			s.disk[path] = backup[path]
		}
		w.requireCorruption(w.startContendedPush(lab, restoreDataFile, w.commitKeys(3), pushBranch), path)
	})
}

func TestStatusOfAnEntryThatVanishesIsNoLoss(t *testing.T) {
	forEachVanishingCommit(t, false, func(*world) []step { return []step{requireHealthyServers} })
}

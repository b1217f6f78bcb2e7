package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport"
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

func TestPushChecksThePacksThatItLinksTo(t *testing.T) {
	for _, keyCount := range []int{0, 1} {
		runDirected(t, 1, func(w *world, _ *client) {
			s, lab := w.servers[0], w.addClone(false)
			linked := s.auditor.getDurableState().tables.Refs[sharedRef].Slice
			steps := []step{switchTo(lab.branch), pushBranch}
			if keyCount > 0 {
				steps = slices.Insert(steps, 1, w.commitKeys(keyCount))
			}
			deleteDataFile := func() {
				s.replaceDisk(s.disk, 0)
				delete(s.disk, getDataPath(linked.Pack))
			}
			w.requireCorruption(w.startContendedPush(lab, deleteDataFile, steps...), getDataPath(linked.Pack))
			w.requireCorruption(w.startCommand(lab, "list", listRemote))
		})
	}
}

func TestImmediateRestoreOfAPushsOwnPackIsNoticed(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		path := s.layout.locateUpload(sharedRef).path
		backup := s.disk.copyFiles()
		restoreDataFile := func() {
			s.replaceDisk(s.disk, 0)
			s.disk[path] = backup[path]
		}
		w.requireCorruption(w.startContendedPush(lab, restoreDataFile, w.commitKeys(3), pushBranch), path)
	})
}

func TestListingThatOmitsAPackFileIsNoLoss(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		listingCount := 0
		w.intercept = func(r *request) bool {
			if !matchRequest(operationList, "packs")(r) {
				return false
			}
			listingCount++
			result := r.server.applyRequest(r)
			result.entries = slices.DeleteFunc(result.entries, func(entry transport.FileInfo) bool {
				return strings.HasSuffix(entry.Name, ".data")
			})
			w.sendReply(r, delivery{}, result)
			return true
		}
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(lab, "maintain, status", runCompleteUpkeep, requireHealthyServers)
		w.require(listingCount >= 3, "the packs were listed %d times, expected at least 3", listingCount)
	})
}

func TestStatusOfAnEntryThatVanishesIsNoLoss(t *testing.T) {
	forEachVanishingCommit(t, false, func(*world) []step { return []step{requireHealthyServers} })
}

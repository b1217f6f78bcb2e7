package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestListingRestartsIfAHeadVanishesDuringTheAncestryCheck(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[0]
		// After a new epoch, only the history shows that the head descends from the one that reader knows.
		reader := w.addClone(false)
		w.runCommand(lab, "repair", runRepair(bkv.RepairOptions{}))
		w.abandonUnsyncedEntry(lab, 1)
		p := w.startCommand(reader, "list", listRemote)
		if held := hold(p); held != nil {
			w.pauseProcess(p, time.Second)
			s.losePower(nil, 0)
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
	})
}

func TestReadsUseTheOtherServerIfAnUnsavedAncestorIsMissing(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, expected := w.servers[0], w.servers[1].getDurableHead(sharedRef)
		other, lister := w.addClone(false), w.addClone(false)
		reconnectLab, reconnectOther := w.refuseConnections(lab, w.servers[1]), w.refuseConnections(other, w.servers[1])
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		unsaved := s.auditor.locateUpload(sharedRef)
		w.waitForExit(w.startCommand(other, "pull", pullBranches(sharedBranch)))
		w.requireStatus(w.startPush(other, 1), bkv.PushPartial)
		w.runUntilIdle()
		reconnectLab()
		reconnectOther()
		s.replaceDisk(s.disk, 0)
		delete(s.disk, unsaved.path)

		w.sizes.EagerHistory = 1 // the lazy clone defers the history, and reads commits by hash
		reader := w.addClient()
		reader.isLazy = true
		w.runCommand(reader, "clone, read", readValues(1), func(_ *process, r *bkv.Repository) error {
			branch, err := r.GetCurrentBranch()
			if err == nil && branch.Commit != expected {
				return fmt.Errorf("the branch is at %s, expected %s", branch.Commit, expected)
			}
			return err
		})
		w.runCommand(lister, "list", func(p *process, r *bkv.Repository) error {
			listing, err := r.ListRemote(p.ctx, bkv.DefaultRemote)
			if (err == nil || errors.Is(err, bkv.ErrPartial)) && listing.Branches[0].Commit != expected {
				return fmt.Errorf("the branches are %v, expected one at %s", listing.Branches, expected)
			}
			return err
		})
	})
}

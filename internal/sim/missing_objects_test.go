package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
)

// The writer reads its refused entry back only after a repair has accepted the loss of that entry's slice.
func TestPushDoesNotRelyOnItsSliceFromAnEarlierEpoch(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, writer := w.servers[0], w.addClone(false)
		isDataAppend := matchRequest(operationAppend, ".data")
		p := w.startPush(writer, 3)
		upload := w.holdRequest(p, func(r *request) bool { return r.server == s && isDataAppend(r) })
		w.deliverRequest(upload, delivery{})
		entry := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 2*w.lockTimeout)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.deliverRequest(entry, delivery{})
		w.runFor(w.lockTimeout / 100)

		s.replaceDisk(s.disk, 0)
		delete(s.disk, upload.path)
		w.runCommand(lab, "repair", repairRemote(false))
		w.requireStatus(p, bkv.PushRefused)
		w.runCommand(writer, "sync, verify", syncBranch, verifyRemote)
	})
}

func TestCloneUsesTheOtherServerIfTheUnsavedHeadIsCorrupt(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		runDirected(t, 2, func(w *world, lab *client) {
			s, expected := w.servers[0], w.servers[1].getDurableHead(sharedRef)
			reconnect := w.refuseConnections(lab, w.servers[1])
			w.requireStatus(w.startPush(lab, 3), bkv.PushPartial)
			unsaved := s.auditor.locateUpload(sharedRef)
			// A lazy fetch downloads the newest slice while it is provisional, so the corrupt one must be older.
			w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
			w.runUntilIdle()
			reconnect()
			s.replaceDisk(s.disk, 0)
			unsaved.getBytes(s.disk)[10] ^= 1

			reader := w.addClient()
			reader.isLazy = isLazy
			read := readValues(1)
			if isLazy {
				read = func(p *process, r *bkv.Repository) error {
					// The remote branch has the head whose only copy is corrupt, so its read may report that.
					if err := readValues(1)(p, r); err != nil && !errors.Is(err, bkv.ErrCorrupt) {
						return err
					}
					return readLocalValues(p, r)
				}
			}
			w.runCommand(reader, "clone, read", read, func(p *process, r *bkv.Repository) error {
				branches, err := r.ListBranches()
				if err == nil && (len(branches) != 1 || branches[0].Commit != expected) {
					return fmt.Errorf("the branches are %v, expected one at %s", branches, expected)
				}
				return err
			})
		})
	}
}

// readLocalValues reads and checks every value of the current branch.
func readLocalValues(p *process, r *bkv.Repository) error {
	current, err := r.GetCurrentBranch()
	if err != nil {
		return err
	}
	values, err := readSnapshot(p, r, current.Commit, 1)
	if err == nil {
		p.addCheck(func() { p.world.checkValues(p, current.Commit, values) })
	}
	return err
}

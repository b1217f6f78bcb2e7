package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

func TestRepairAcceptsAFormatFileThatWasRestoredAfterItsRead(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		restored, backup := w.servers[1], newDisk()
		backup[formatPath] = restored.disk[formatPath].copyFile()
		restored.replaceDisk(newDisk(), 0)
		repair := w.startCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		listing := w.holdRequest(repair, func(r *request) bool {
			return r.server == restored && r.operation == operationList && r.path == "."
		})
		restored.replaceDisk(backup, 0)
		w.deliverRequest(listing, delivery{})
		w.requireSuccess(repair)
	})
}

// The only snapshot is that of the renamed directory, and names the other one.
func TestAdmissionAcceptsARenamedDirectoryBesideOneWithoutASnapshot(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		w.servers[1].replaceDisk(renameStore(w.servers[1].disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.servers[0].replaceDisk(w.servers[0].disk, 0)
		clear(w.servers[0].getStoreView().readFile("state"))
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// Without a store directory, only the format file shows that the server has had a remote.
func TestCorruptReplyForTheFormatFileDoesNotHideARemote(t *testing.T) {
	runDirected(t, 1, func(w *world, _ *client) {
		w.runUntilIdle()
		s, backup := w.servers[0], newDisk()
		backup[formatPath] = s.disk[formatPath].copyFile()
		s.replaceDisk(backup, 0)
		p := w.startCommand(w.addClient(), "clone")
		read := w.holdRequest(p, matchRequest(operationRead, formatPath))
		result := s.applyRequest(read)
		clear(result.data[len(result.data)/2:])
		w.sendReply(read, delivery{}, result)
		w.requireCorruption(p, "store directory is missing")
	})
}

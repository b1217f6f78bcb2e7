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

package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

// Another healer lists the head's slice during the repair, and is killed before it has replaced that head.
func TestSalvageLinksToNoSliceThatIsListedAsBrokenAtAnyRequest(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationRead, "absent"), func(w *world, lab *client, hold func(*process) *request) {
		w.killsBackgroundSteps = true
		s := w.servers[0]
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		w.runCommand(lab, "pull", pullBranches(sharedBranch))
		w.runUntilIdle()
		address := s.getHeadAddress(sharedRef)
		s.replaceDisk(s.disk.omitFiles(getPackStem(address.Pack)), 0)
		p := w.startCommand(lab, "repair", repairRemote(false))
		if held := hold(p); held != nil {
			line := fmt.Appendf(slices.Clip(s.getStoreView().readFile("absent")), "\nslice %x", slice.EncodeMarker(address))
			s.disk[s.getStorePath("absent")] = &file{data: line, durableLength: len(line)}
			w.deliverRequest(held, delivery{})
		}
		w.requireSuccess(p)
		w.runCommand(w.addClient(), "clone, verify", verifyRemote)
	})
}

// Only a move that was never saved, and is listed as broken, reaches the lost parts.
func TestStatusExpectsNoPartOfABrokenMove(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps, w.sizes.Part = true, 300
		s, author := w.servers[0], w.addClone(false)
		w.refuseConnections(author, w.servers[1])
		p := w.startPush(author, 20)
		w.requireStatus(p, bkv.PushPartial)
		w.restoreServer(s, renameStore(w.omitParts(s.disk, p), storePrefix+w.drawName()))
		w.stopFaults()
		w.runCommand(lab, "repair, status", repairRemote(false), requireHealthyRemote)
	})
}

// The slice of the lost head is a side file, whose range the data file fills with a slice that a move reaches.
func TestLazyCloneRestoresALostHeadFromADisplacedSlice(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		copied := w.copyClient(lab)
		w.runCommand(lab, "commit, push", switchTo(lab.branch), w.commitKeys(40), pushBranch)
		w.runUntilIdle()
		s := w.servers[0]
		records := s.disk.selectFiles("heads")
		w.requireStatus(w.startPush(copied, 3), bkv.PushSaved)
		w.runUntilIdle()
		w.sizes.EagerHistory = 1 // A clone with the history uploads the head again.
		analyst := w.addClone(true)
		s.replaceDisk(s.disk, 0)
		maps.Copy(s.disk, records)
		w.runCommand(analyst, "repair", repairRemote(false))
		w.require(s.holdsHead(w.getLastCommit()), "the repair has not restored the head")
	})
}

// A directory that was seeded by a file copy is hashed. The next step finds that pass finished. The auditor checks the return to service.
func TestReturnToServiceFindsAPackThatIsLostAfterAnEarlierStepsHash(t *testing.T) {
	forEachRequest(t, 2, isServiceAppend, func(w *world, lab *client, hold func(*process) *request) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		s, stem := w.servers[1], getPackStem(w.servers[0].getHeadAddress(sharedRef).Pack)
		s.replaceDisk(renameStore(w.servers[0].disk.copyFiles(), storePrefix+w.drawName()), 0)
		w.runCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		p := w.startCommand(lab, "maintenance step", runUpkeepStep)
		if hold(p) == nil {
			return
		}
		w.killProcess(p)
		s.replaceDisk(s.disk.omitFiles(stem), 0)
		w.expireLocks()
		w.waitForExit(w.startCommand(lab, "maintenance step", runUpkeepStep))
	})
}

// The comparison of the heads reads the slice of their base, which only the member in service has.
func TestStaleMemberWithADivergedHeadReturnsWithoutTheSliceOfItsBase(t *testing.T) {
	runDirected(t, 2, func(w *world, _ *client) {
		w.killsBackgroundSteps = true
		s, operator, labs := w.servers[1], w.addClone(true), w.addClones(2)
		base := s.getHeadAddress(sharedRef)
		for index, lab := range labs {
			reconnect := w.refuseConnections(lab, w.servers[1-index])
			for range index {
				w.runCommand(lab, "commit", w.commitKeys(1))
			}
			w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
			reconnect()
		}
		s.replaceDisk(renameStore(s.disk.omitFiles(getPackStem(base.Pack)), storePrefix+w.drawName()), 0)
		w.runCommand(operator, "repair --quick", repairRemote(true))
	})
}

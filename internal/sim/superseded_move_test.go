package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// The author finds its partial push unreadable on server0, and sends those commits again. More than Sizes.ComparedMoveCount saved moves
// follow, before steps return that server to service after another loss.
func TestKnownIssueServerReturnsWithAnOldUnsavedMoveWhoseSliceIsLost(t *testing.T) {
	var failure error
	if result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps, w.sizes.ComparedMoveCount, w.sizes.ReturnHash = true, 1, 1
		w.createRemote(2)
		s, lab := w.servers[0], w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		author := w.addClone(false)
		reconnect := w.refuseConnections(author, w.servers[1])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		reconnect()
		address := s.getHeadAddress(sharedRef)
		s.replaceDisk(s.disk, 0)
		clear(s.getStoreView().readFile(getDataFileName(address))[address.GetRecordsOffset():][:100])
		for range 4 {
			w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
		}
		w.runUntilIdle()
		backup := s.disk.omitFiles(getPackStem(address.Pack) + ".data")
		w.pushOwnBranch(lab)
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "fetch, maintenance step", fetchEverything, runUpkeepStep)
	}); result.Violation != "" {
		failure = errors.New(result.Violation)
	}
	knownissue.ExpectFailure(t, "seed 7000106001005", "which is missing on server0", failure)
}

package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// findViolation runs script on a new pair without background steps, after a first push by lab.
func findViolation(t *testing.T, script func(w *world, lab *client)) error {
	if result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(2)
		lab := w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		script(w, lab)
	}); result.Violation != "" {
		return errors.New(result.Violation)
	}
	return nil
}

// Each server has the same unsaved head in a slice of its own. The first loses that slice between two steps of its return to service.
func TestKnownIssueServerReturnsWithAnUnsavedHeadThatASecondLossHasBroken(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 7000260005427", "which is missing on server0", findViolation(t, func(w *world, lab *client) {
		s, author, other := w.servers[0], w.addClone(false), w.addClone(false)
		reconnectAuthor, reconnectOther := w.refuseConnections(author, w.servers[1]), w.refuseConnections(other, w.servers[1])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		w.waitForExit(w.startCommand(other, "pull", pullSharedBranch))
		reconnectAuthor()
		reconnectOther()
		w.refuseConnections(other, s)
		w.requireStatus(w.startCommand(other, "push", pushBranch), bkv.PushPartial)
		address, backup := s.getHeadAddress(sharedRef), s.disk.copyFiles()
		w.pushOwnBranch(lab)
		s.replaceDisk(backup, 0)
		w.runCommand(lab, "fetch", fetchEverything)
		p := w.startCommand(lab, "maintenance step", runUpkeepStep)
		w.holdRequest(p, matchRequest(operationReplace, "/synced"))
		w.killProcess(p)
		s.replaceDisk(s.disk.omitFiles(getPackStem(address.Pack)), 0)
		w.runFor(w.lockTimeout * 100)
		w.runCommand(lab, "maintenance step", runUpkeepStep)
	}))
}

// The clone has fetched a partial push, whose only server then loses its disk.
func TestKnownIssueLazySwitchToALostUnsavedHeadReportsCorruption(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 9700260000715", "reports corruption beside an intact server", findViolation(t, func(w *world, author *client) {
		lab := w.addClone(true)
		w.pushOwnBranch(author)
		w.refuseConnections(author, w.servers[0])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		w.runCommand(lab, "fetch", fetchEverything)
		w.servers[1].replaceDisk(newDisk(), 0)
		w.waitForExit(w.startCommand(lab, "switch", switchTo(author.branch)))
	}))
}

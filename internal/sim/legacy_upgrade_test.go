package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// runOnFormat1 is runDirected on a remote of format 1, with numeric values.
func runOnFormat1(t *testing.T, serverCount int, script func(w *world, first *client)) {
	t.Helper()
	runDirectedWithFormat(t, serverCount, 1, func(w *world, first *client) {
		w.numericRate = 1
		w.requireStatus(w.startPush(first, 2), bkv.PushSaved)
		script(w, first)
	})
}

func (s *server) getDurableSummary() lengthlog.Summary {
	return newLogState().applyPrefix(s.disk.getDurableData(lengthsPath)).replay.GetSummary()
}

// requireFenced requires that every server has format 2, and the mark that stops an earlier release.
func (w *world) requireFenced() {
	for _, s := range w.servers {
		summary := s.getDurableSummary()
		isFenced := summary.Mark == lengthlog.GetFormat2FenceNonce(summary.Position.Epoch)
		w.require(s.hasFormat(2) && isFenced, "server%d has %q and the mark %s", s.index, s.disk.getData(formatPath), summary.Mark)
	}
}

// requirePushFormats pushes from c, and requires that the new slice on each server has the expected version.
func (w *world) requirePushFormats(c *client, expectedVersions ...int) {
	w.requireStatus(w.startPush(c, 1), bkv.PushSaved)
	for index, s := range w.servers {
		isFormat2 := w.inspectSlice(s.disk, s.getDurableRefs()[w.getLastCommit().name].Slice)
		w.require(isFormat2 == (expectedVersions[index] == 2), "the slice on server%d lacks format %d", index, expectedVersions[index])
	}
}

func TestUpgradeThatIsKilledAtAnyRequestCanBeRepeated(t *testing.T) {
	isWrite := func(r *request) bool { return r.operation == operationAppend || r.operation == operationReplace }
	for _, serverCount := range []int{1, 2} {
		for skippedCount, isDone := 0, false; !isDone; skippedCount++ {
			runOnFormat1(t, serverCount, func(w *world, lab *client) {
				other := w.addClone(false)
				upgrade := w.startUpgrade(lab)
				held := w.tryHoldRequest(upgrade, skipMatches(skippedCount, isWrite))
				if isDone = held == nil; isDone {
					return
				}
				w.killProcess(upgrade)
				w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
				w.requireSuccess(w.startUpgrade(lab))
				w.deliverRequest(held, delivery{})
				w.runUntilIdle()
				w.requireFenced()
				w.requirePushFormats(other, 2, 2)
			})
		}
	}
}

func TestRepeatedUpgradeStartsNoEpoch(t *testing.T) {
	runOnFormat1(t, 2, func(w *world, lab *client) {
		for range 2 {
			w.requireSuccess(w.startUpgrade(lab))
			epoch := w.servers[0].getDurableSummary().Position.Epoch
			w.require(epoch == 2, "the epoch is %d, expected 2", epoch)
		}
	})
}

func TestPushThatAnUpgradeOvertakesIsSaved(t *testing.T) {
	for skippedCount, isDone := 0, false; !isDone; skippedCount++ {
		runOnFormat1(t, 2, func(w *world, lab *client) {
			administrator := w.addClone(false)
			push := w.startPush(lab, 1)
			held := w.tryHoldRequest(push, skipMatches(skippedCount, matchRequest(operationAppend, "")))
			if isDone = held == nil; isDone {
				return
			}
			w.pauseProcess(push, 2*w.lockTimeout)
			w.requireSuccess(w.startUpgrade(administrator))
			w.deliverRequest(held, delivery{})
			w.requireStatus(push, bkv.PushSaved)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved) // its early upload has the stored format
			w.requirePushFormats(lab, 2, 2)
		})
	}
}

func TestHalfUpgradedPairWorksAndMaintenanceFinishesIt(t *testing.T) {
	runOnFormat1(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		upgrade := w.startUpgrade(lab)
		w.holdRequest(upgrade, func(*request) bool { return w.servers[0].getDurableSummary().Position.Epoch == 2 })
		w.killProcess(upgrade)
		w.requirePushFormats(lab, 2, 1)
		w.killsBackgroundSteps = false
		w.runCommand(lab, "maintenance step", runUpkeepStep)
		w.requireFenced()
		w.requirePushFormats(lab, 2, 2)
	})
}

func TestUpgradeChangesNothingWhileAServerIsUnreachable(t *testing.T) {
	runOnFormat1(t, 2, func(w *world, lab *client) {
		reconnect := w.refuseConnections(lab, w.servers[1])
		err := w.waitForExit(w.startUpgrade(lab)).err
		w.require(errors.Is(err, bkv.ErrUnreachable) && w.servers[0].hasFormat(1), "the upgrade ended with %v", err)
		reconnect()
	})
}

func TestRepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		for serverIndex := range 2 {
			runOnFormat1(t, 2, func(w *world, lab *client) {
				restored, outdated := w.servers[serverIndex], w.addClone(false)
				backup := restored.disk.copyFiles()
				if isEmpty {
					backup = newDisk()
				}
				w.requireSuccess(w.startUpgrade(lab))
				w.requirePushFormats(lab, 2, 2)
				restored.replaceDisk(backup, 0)
				w.runCommand(outdated, "repair", repairRemote(false))
				w.require(restored.hasFormat(2) && restored.holdsHead(w.getLastCommit()), "the repair is incomplete")
				w.requirePushFormats(lab, 2, 2)
			})
		}
	}
}

func TestRepairOfACorruptFormatFileKeepsAnUpgradeThatTheCloneHasNotSeen(t *testing.T) {
	runOnFormat1(t, 1, func(w *world, lab *client) {
		only, outdated := w.servers[0], w.addClone(false)
		w.requireSuccess(w.startUpgrade(lab))
		corrupt := only.disk.copyFiles()
		corrupt[formatPath].data[0] = 0
		only.replaceDisk(corrupt, 0)
		w.runCommand(outdated, "repair", repairRemote(false))
		w.require(only.hasFormat(2), "the repair has written %q", only.disk.getData(formatPath))
	})
}

// A delayed request can bring back the format file alone, so that the epoch in the clone's state is still current.
func TestEarlyUploadInFormat2IsNotCommittedOnFormat1(t *testing.T) {
	runOnFormat1(t, 2, func(w *world, lab *client) {
		first := w.servers[0]
		original := first.disk[formatPath].copyFile()
		w.requireSuccess(w.startUpgrade(lab))
		w.requirePushFormats(lab, 2, 2)
		w.requirePushFormats(lab, 2, 2)
		w.runUntilIdle()
		first.disk[formatPath] = original
		w.requirePushFormats(lab, 1, 2)
	})
}

func TestUnknownFeatureAsksForAnUpgradeAndChangesNothingOnFormat2(t *testing.T) {
	runDirectedWithFormat(t, 2, bkv.LatestFormat, func(w *world, lab *client) {
		w.runUntilIdle()
		w.replaceInFormats(`[]`, `["deltas"]`)
		before := w.servers[0].getDurableSummary()
		for index, command := range []step{pushBranch, fetchEverything, repairRemote(false), verifyRemote} {
			var err error
			w.runCommand(lab, "refused command", w.commitKeys(1), func(p *process, r *bkv.Repository) error {
				err = command(p, r)
				return nil
			})
			isExpected := err != nil && strings.Contains(err.Error(), "upgrade bkv") && !errors.Is(err, bkv.ErrCorrupt)
			w.require(isExpected, "command %d ended with %v", index, err)
		}
		w.require(w.servers[0].getDurableSummary() == before, "a refused command has appended an entry")
		w.replaceInFormats(`["deltas"]`, `[]`)
	})
}

func (w *world) replaceInFormats(old, replacement string) {
	for _, s := range w.servers {
		f := s.disk[formatPath]
		f.data = bytes.Replace(f.data, []byte(old), []byte(replacement), 1)
		f.durableLength = len(f.data)
	}
}

// A backup that is taken during an upgrade can have the old format file together with the fence.
func TestMaintenanceReplacesAFormat1FileThatFollowsAFormat2Fence(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		runOnFormat1(t, serverCount, func(w *world, lab *client) {
			backups := map[*server]disk{}
			for _, s := range w.servers {
				backups[s] = s.disk.copyFiles()
			}
			w.requireSuccess(w.startUpgrade(lab))
			w.requirePushFormats(lab, 2, 2)
			w.runUntilIdle()
			for _, s := range w.servers {
				s.disk[formatPath] = backups[s][formatPath]
			}
			w.runCommand(lab, "maintain", runCompleteUpkeep)
			w.requireFenced()
		})
	}
}

package sim

import (
	"bytes"
	"context"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
)

// The fetch copies a snapshot to the second server, and the next restore removes that append. The clone still stores its position.
func TestKnownIssueRepairFlagsAServerForAnAppendOfAnEarlierEpoch(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 9700300001104", "has succeeded, and verify fails", findViolation(t, func(w *world, lab *client) {
		first, second, operator := w.servers[0], w.servers[1], w.addClone(false)
		backup := second.disk.copyFiles()
		w.runCommand(operator, "repair", repairRemote(false))
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		first.replaceDisk(renameStore(first.disk.copyFiles(), storePrefix+w.drawName()), 0)
		second.replaceDisk(backup.copyFiles(), 0)
		w.waitForExit(w.startCommand(lab, "fetch", fetchEverything))
		second.replaceDisk(backup.copyFiles(), 0)
		w.waitForExit(w.startCommand(lab, "maintenance step", runUpkeepStep))
		w.checkRepairResult(lab)
	}))
}

// The scrub finds the upload of a partial push corrupt. A restore then removes that push from the record, and keeps the scrub's file.
func TestKnownIssueScrubKeepsALostSliceThatNoMoveReachesAnyMore(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 9700300008120", "has no intact copy", findViolation(t, func(w *world, lab *client) {
		s, operator := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		w.corruptPartialPush(w.addClone(false))
		reconnect := w.refuseConnections(operator, w.servers[1])
		w.waitForExit(w.startCommand(operator, "maintain", runCompleteUpkeep))
		reconnect()
		s.restoreFilesExcept(backup, "buckets")
		for range 3 {
			w.expireLocks()
			w.waitForExit(w.startCommand(operator, "maintenance step", runUpkeepStep))
		}
		w.runCommand(operator, "verify", verifyRemote)
		w.runCommand(operator, "maintain", runCompleteUpkeep)
	}))
}

// The end of a commit's record is zeroed on the first server. The fetch stores those bytes as another commit.
func TestKnownIssueMalformedCommitFromACorruptSliceBlocksACollection(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 9700300006687", "malformed commit", findViolation(t, func(w *world, lab *client) {
		s, reader := w.servers[0], w.addClone(true)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runUntilIdle()
		commit, err := object.ReadCommit(context.Background(), &w.history.objects, w.getLastCommit().commit)
		w.require(err == nil, "the history lacks the head: %v", err)
		s.replaceDisk(s.disk, 0)
		s.hasHadBitRot = true
		for _, stored := range s.getStoreView().listStoredRecords(s.getHeadAddress(sharedRef)) {
			if offset := bytes.Index(stored.pieces[0], commit.Parents[0][:]); offset >= 0 {
				clear(stored.pieces[0][offset:])
			}
		}
		w.runCommand(reader, "fetch", fetchEverything)
		w.runCommand(reader, "gc", func(p *process, r *bkv.Repository) error {
			_, err := r.CollectGarbage(p.ctx, bkv.GCOptions{})
			return err
		})
	}))
}

// The power loss removes the clone's unsynced state, and keeps its branch. Each server loses the record, and keeps the mark.
func TestKnownIssueRepairIgnoresAPushThatItsCloneHasForgotten(t *testing.T) {
	knownissue.ExpectFailure(t, "seed 9700300001564", "no server has commit", findViolation(t, func(w *world, lab *client) {
		w.pushOwnBranch(lab)
		w.runUntilIdle()
		w.loseClientPower(lab)
		for _, s := range w.servers {
			s.replaceDisk(s.disk.omitFiles(getRecordPath("heads/"+lab.branch)), 0)
		}
		w.runCommand(lab, "repair", repairRemote(false))
	}))
}

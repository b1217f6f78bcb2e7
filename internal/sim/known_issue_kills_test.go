package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
)

func TestKnownIssueFetchOfAllBranchesOmitsAKilledPush(t *testing.T) {
	expectKnownFailure(t, "N27", "omits the accepted head", 1, func(w *world, lab *client) error {
		reader := w.addClone(false)
		w.runCommand(reader, "fetch", fetchEverything)
		p := w.startPush(lab, 1)
		entry := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.landUnsynced(entry)
		w.require(entry.server.syncAppend(entry) == nil && entry.server.holdsHead(w.getLastCommit()), "the server lacks the head of the killed push")
		var tracked bkv.Hash
		w.runCommand(reader, "fetch", fetchEverything, func(p *process, r *bkv.Repository) (err error) {
			tracked, err = r.Resolve(p.ctx, bkv.DefaultRemote+"/"+sharedBranch)
			return err
		})
		if tracked != w.getLastCommit().commit {
			return errors.New("the fetch omits the accepted head")
		}
		return nil
	})
}

func TestKnownIssuePowerLossRestoresACorruptSideFileAfterTheScrub(t *testing.T) {
	expectKnownFailure(t, "N20", "corrupt again", 2, func(w *world, lab *client) error {
		s := w.servers[0]
		reconnect := w.refuseConnections(lab, s)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(lab, "repair", repairRemote(false))
		address := s.getHeadAddress(sharedRef)
		sideFileName := getSideFileName(address)
		s.hasHadBitRot = true
		s.replaceDisk(s.disk, 0)
		s.getStoreView().readFile(sideFileName)[address.HeaderLength+address.CommitLength] ^= 1

		healer := w.startCommand(lab, "repair", repairRemote(false))
		replace := w.holdRequest(healer, matchRequest(operationReplace, sideFileName))
		w.killProcess(healer)
		replace.isUnsynced = true
		w.require(s.applyRequest(replace).err == nil, "%s failed", replace)
		w.runCommand(w.addClone(false), "maintain, verify", runCompleteUpkeep, verifyRemote)
		s.losePower(nil, 0)
		if !s.auditor.getVisible().hasSlice(address) {
			return errors.New("the side file is corrupt again")
		}
		return nil
	})
}

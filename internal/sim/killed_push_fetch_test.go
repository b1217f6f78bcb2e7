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

package sim

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
)

func TestFetchOfAllBranchesHasAKilledPush(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			runDirected(t, serverCount, func(w *world, lab *client) {
				w.killsBackgroundSteps = true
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
				w.require(tracked == w.getLastCommit().commit, "the fetch omits the accepted head")
			})
		})
	}
}

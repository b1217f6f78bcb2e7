package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The record of the restored server never gets the moves that only the other had when the two diverged.
func TestDateOmitsNoSavedPushAfterADivergenceAndASecondLoss(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		other, backup := w.addClone(false), w.servers[0].disk.copyFiles()
		w.runFor(time.Minute)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		saved, date := w.getLastCommit().commit, time.Now().Add(time.Minute).Truncate(time.Second)
		resolveDate := func() (found bkv.Hash) {
			w.runCommand(w.addClone(false), "date", func(p *process, r *bkv.Repository) error {
				found, _ = r.Resolve(p.ctx, fmt.Sprintf("%s@{%s}", sharedBranch, date.UTC().Format(time.RFC3339)))
				return nil
			})
			return found
		}
		w.runFor(2 * time.Minute)
		w.servers[0].replaceDisk(backup, 0)
		reconnect := w.refuseConnections(other, w.servers[1])
		w.requireStatus(w.startPush(other, 1), bkv.PushPartial)
		reconnect()
		w.runCommand(lab, "repair", repairRemote(false))
		found := resolveDate()
		w.require(found == saved, "beside the intact server the date gives %.8s, expected %.8s", found, saved)
		w.servers[1].replaceDisk(newDisk(), 0)
		w.runCommand(lab, "repair", repairRemote(false))
		found = resolveDate()
		w.require(found == saved || found.IsZero(), "the date gives %.8s, expected %.8s or a refusal", found, saved)
	})
}

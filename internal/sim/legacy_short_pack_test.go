package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPushChecksThePacksThatItLinksToOnFormat2(t *testing.T) {
	for _, keyCount := range []int{0, 1} {
		runDirected(t, 1, func(w *world, _ *client) {
			s, lab := w.servers[0], w.addClone(false)
			linked := s.auditor.getDurableState().tables.Refs[sharedRef].Slice
			steps := []step{switchTo(lab.branch), pushBranch}
			if keyCount > 0 {
				steps = slices.Insert(steps, 1, w.commitKeys(keyCount))
			}
			deleteDataFile := func() {
				s.replaceDisk(s.disk, 0)
				delete(s.disk, getDataPath(linked.Pack))
			}
			w.requireCorruption(w.startContendedPush(lab, deleteDataFile, steps...), getDataPath(linked.Pack))
			w.requireCorruption(w.startCommand(lab, "list", listRemote))
		})
	}
}

func TestListingThatOmitsAPackFileIsNoLossOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		listingCount := 0
		w.intercept = func(r *request) bool {
			if !matchRequest(operationList, "packs")(r) {
				return false
			}
			listingCount++
			result := r.server.applyRequest(r)
			result.entries = slices.DeleteFunc(result.entries, func(entry transport.FileInfo) bool {
				return strings.HasSuffix(entry.Name, ".data")
			})
			w.sendReply(r, delivery{}, result)
			return true
		}
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(lab, "maintain, status", runCompleteUpkeep, requireHealthyServers)
		w.require(listingCount >= 3, "the packs were listed %d times, expected at least 3", listingCount)
	})
}

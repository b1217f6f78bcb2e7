package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The stored rules would merge the author's edit, which is a conflict under its own.
func TestOfferIsNotMergedUnderOtherRulesOnFormat2(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, first *client) {
		w.runCommand(first, "commit, push", commitValue(bkv.RulesKey, logRules), commitValue("shared.log", "start\n"), pushBranch)
		others := w.addClones(6)
		author := w.startCommand(w.addClone(false), "commit, sync", commitValue("private", "1"),
			commitValue("shared.log", "start\nauthor\n"), syncWithRules("", bkv.ErrConflict))
		w.loseRace(author, first, commitValue("shared.log", "start\nwinner\n"))
		isOffer := func(r *request) bool { return isCommitAppend(r) && newLogState().extendTo(r.data)[0].Mergeable }
		offerCount := 0
		w.deliverRequest(w.holdRequest(author, func(r *request) bool {
			if isOffer(r) {
				offerCount++
			}
			return offerCount == len(w.servers)
		}), delivery{})
		w.pauseProcess(author, 5*time.Second)
		w.requireSavedWithin(4*time.Second, w.startSyncs(others))
		w.requireSuccess(author)
		w.requireAbsent("private")
	})
}

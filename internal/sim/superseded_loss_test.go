package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The first check of the loss finds the broken move as the head, and can list nothing. The author's next push supersedes it.
func TestStepListsALostUnsavedMoveThatIsSupersededAfterItsFirstCheck(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, author := w.servers[0], w.addClone(false)
		w.runForDays(8)
		// A catch-up would notice the loss too, so the push follows that part of the step.
		healer := w.startCommand(lab, "maintenance step", runUpkeepStep)
		held := w.holdRequest(healer, func(r *request) bool { return r.server == s && strings.HasSuffix(r.path, "/lease-scrub") })
		w.pauseProcess(healer, 3*time.Second)
		reconnect := w.refuseConnections(author, w.servers[1])
		w.requireStatus(w.startPush(author, 1), bkv.PushPartial)
		reconnect()
		address := s.getHeadAddress(sharedRef)
		s.replaceDisk(s.disk, 0)
		clear(s.getStoreView().readFile(getDataFileName(address))[address.GetRecordsOffset():][:100])
		w.deliverRequest(held, delivery{})
		w.waitForExit(healer)
		w.require(len(s.getStoreView().listFiles("buckets/checked-los")) > 0, "no step has checked the loss")
		w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
		for range 3 {
			w.waitForExit(w.startCommand(lab, "maintenance step", runUpkeepStep))
		}
		w.require(s.getStoreView().isListedAbsent(address), "no step has listed the superseded move as broken")
		w.runCommand(lab, "verify", verifyRemote)
	})
}

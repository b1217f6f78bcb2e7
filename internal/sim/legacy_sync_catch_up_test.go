package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The test renews the claim of a killed holder, as a holder on a slow link would.
func TestSyncsUseTheOtherServerDuringALongCatchUpOnFormat2(t *testing.T) {
	for downIndex := range 2 {
		runDirected(t, 2, func(w *world, _ *client) {
			lagging := w.servers[downIndex]
			upload, others := w.holdCatchUp(lagging)
			holder, laggingHead := upload.process, lagging.getDurableHead(sharedRef)
			w.killProcess(holder)
			isRenewed := true
			var renewClaims func()
			renewClaims = func() {
				for path, claim := range w.servers[0].disk {
					if strings.Contains(path, "catch-up") {
						claim.modTime = w.servers[0].getTime()
					}
				}
				if isRenewed {
					w.scheduleEvent(time.Second, renewClaims)
				}
			}
			renewClaims()
			for _, p := range w.startSyncs(others) {
				w.requireStatus(p, bkv.PushPartial)
				w.require(errors.Is(p.err, bkv.ErrPartial) && strings.Contains(p.err.Error(), "still copying"), "%s ended with %v", p.name, p.err)
			}
			w.require(lagging.getDurableHead(sharedRef) == laggingHead, "a sync without the lease has pushed to the lagging server")
			isRenewed = false
		})
	}
}

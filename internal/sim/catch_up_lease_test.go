package sim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
)

var copyLeasePath = "buckets/lease-copy-" + codec.ComputeDigest([]byte(sharedRef)).String()

func isCopyLeaseRequest(r *request) bool { return strings.HasSuffix(r.path, copyLeasePath) }

// holdLargeCopy gives lagging a backlog that needs the lease. It returns the first copy by the lease's holder, and other clones.
func (w *world) holdLargeCopy(lagging *server) (upload *request, others []*client) {
	w.killsBackgroundSteps = true
	clients, value := w.addClones(5), make([]byte, 1200<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	w.runCommand(clients[0], "commit", commitValue("large", string(value)))
	w.syncDuringOutage(clients, lagging)
	upload = w.holdRequest(w.startCommand(clients[0], "sync", syncBranch), matchServer(lagging.index, isSliceCopy))
	w.require(lagging.getStoreView().readFile(copyLeasePath) != nil, "%s has no lease", upload)
	return upload, clients[1:]
}

// The test renews the claim of a killed holder, as a holder on a slow link would.
func TestSyncsUseTheOtherServerDuringALongCatchUp(t *testing.T) {
	for downIndex := range 2 {
		runDirected(t, 2, func(w *world, _ *client) {
			lagging := w.servers[downIndex]
			upload, others := w.holdLargeCopy(lagging)
			w.killProcess(upload.process)
			laggingHead, isRenewed := lagging.getDurableHead(sharedRef), true
			var renewClaim func()
			renewClaim = func() {
				if isRenewed {
					binary.BigEndian.PutUint64(lagging.getStoreView().readFile(copyLeasePath)[2*codec.IDSize:], uint64(time.Now().UnixMilli()))
					w.scheduleEvent(time.Second, renewClaim)
				}
			}
			renewClaim()
			for _, p := range w.startSyncs(others) {
				w.requireStatus(p, bkv.PushPartial)
				w.require(errors.Is(p.err, bkv.ErrPartial) && strings.Contains(p.err.Error(), "still copying"), "%s ended with %v", p.name, p.err)
			}
			w.require(lagging.getDurableHead(sharedRef) == laggingHead, "a sync without the lease has pushed to the lagging server")
			isRenewed = false
		})
	}
}

func TestCatchUpDoesNotWaitForAHungLeaseServer(t *testing.T) {
	for hungRequestIndex := range 4 { // the read of the lease, and the first polls
		runDirected(t, 2, func(w *world, _ *client) {
			upload, others := w.holdLargeCopy(w.servers[0])
			w.killProcess(upload.process)
			w.expireLocks()
			w.retryTimeout = 30 * time.Second
			w.checkHangDuringRequest(w.startSyncs(others[:1])[0], skipMatches(hungRequestIndex, isCopyLeaseRequest))
		})
	}
}

// checkHangDuringRequest hangs the disk that receives a request of the sync p, which must then use the other server.
func (w *world) checkHangDuringRequest(p *process, matches matcher) {
	const limit = 20 * time.Second
	held := w.holdRequest(p, matches)
	start := w.getElapsed()
	w.hangDisk(held.server, 2*time.Minute)
	w.deliverRequest(held, w.drawDelivery(held))
	w.requireStatus(p, bkv.PushPartial)
	w.require(w.getElapsed()-start < limit, "the sync took %s after %s, expected less than %s", w.getElapsed()-start, held, limit)
	w.runFor(2 * time.Minute)
}

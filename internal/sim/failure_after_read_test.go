package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A lazy fetch tries to sync a provisional head, and ignores a failure of that write.
func TestReadOfOneServerFailsAlsoIfThatServerFailsAfterwards(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, reader := w.servers[0], w.addClone(true)
		reader.forbidsPartial = true
		author := w.startPush(lab, 1)
		entry := w.holdRequest(author, isCommitAppend)
		w.killProcess(author)
		w.landUnsynced(entry)
		reconnect := w.refuseConnections(reader, w.servers[1])
		p := w.startCommand(reader, "fetch", func(p *process, r *bkv.Repository) error {
			_, err := r.Fetch(p.ctx, bkv.FetchOptions{})
			return err
		})
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && r.operation == operationAppend && isRecordPath(r.path) })
		w.deliverRequest(held, delivery{failsSync: true})
		w.require(w.waitForExit(p).err != nil, "promise 1: %s has succeeded without a reply from server1", p.name)
		reconnect()
	})
}

package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A record with a changed byte usually still decodes, to an object with another hash.
func TestLazyCloneDetectsACorruptReplyForAProvisionalSlice(t *testing.T) {
	const offsetCount = 8
	isDataRead := matchRequest(operationRead, ".data")
	for offsetIndex := range int64(offsetCount) {
		runDirected(t, 1, func(w *world, lab *client) {
			reader, recoverer := w.addClone(true), w.addClone(false)
			writer := w.startPush(lab, 3)
			entry := w.holdRequest(writer, isCommitAppend)
			w.killProcess(writer)
			w.expireLocks()
			w.landUnsynced(entry)

			p := w.startCommand(reader, "fetch", fetchEverything)
			read := w.holdRequest(p, isDataRead)
			changedByte := &read.server.disk.getData(read.path)[read.offset+read.length*offsetIndex/offsetCount]
			*changedByte ^= 1
			w.deliverRequest(read, delivery{})
			nextRead := w.tryHoldRequest(p, isDataRead)
			*changedByte ^= 1
			if nextRead != nil {
				w.deliverRequest(nextRead, delivery{})
			}
			w.requireSuccess(p)

			entry.server.losePower(nil, 0)
			w.pushOwnBranch(recoverer)
			w.runCommand(reader, "sync, read", w.commitKeys(1), syncBranch, readValues(1))
		})
	}
}

// The writer reads its refused entry back only after a repair has accepted the loss of that entry's slice.
func TestPushDoesNotRelyOnItsSliceFromAnEarlierEpoch(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, writer := w.servers[0], w.addClone(false)
		isDataAppend := matchRequest(operationAppend, ".data")
		p := w.startPush(writer, 3)
		upload := w.holdRequest(p, func(r *request) bool { return r.server == s && isDataAppend(r) })
		w.deliverRequest(upload, delivery{})
		entry := w.holdRequest(p, isCommitAppend)
		w.pauseProcess(p, 2*w.lockTimeout)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.deliverRequest(entry, delivery{})
		w.runFor(w.lockTimeout / 100)

		s.replaceDisk(s.disk, 0)
		delete(s.disk, upload.path)
		w.runCommand(lab, "repair", repairRemote(false))
		w.requireStatus(p, bkv.PushRefused)
		w.runCommand(writer, "sync, verify", syncBranch, verifyRemote)
	})
}

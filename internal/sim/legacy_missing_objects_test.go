package sim

import "testing"

// A record with a changed byte usually still decodes, to an object with another hash.
func TestLazyCloneDetectsACorruptReplyForAProvisionalSliceOnFormat2(t *testing.T) {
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

package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

// A step finds equal heads while the entry of a killed healer is unsynced. Its cursors then pass the ref, so that step must sync the entry.
func TestStepSyncsAnEqualHeadBeforeItsCursorPassesIt(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		s, operator, healer := w.servers[1], w.addClone(false), w.addClone(false)
		w.runCommand(operator, "maintenance step", runUpkeepStep)
		reconnect := w.refuseConnections(lab, s)
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		p := w.startCommand(healer, "maintenance step", runUpkeepStep)
		held := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.landUnsynced(held)
		for range 2 {
			w.expireLocks()
			w.runCommand(operator, "maintenance step", runUpkeepStep)
		}
		s.losePower(nil, 0)
		w.require(s.holdsHead(w.getLastCommit()), "server1 has lost the head that two steps have seen")
	})
}

// A partial push ends with a receipt, which the witness of its repetition names. The torn entries of killed rivals land before each of
// its appends to the record in turn.
func TestReaderOfOneURLAcceptsAReceiptBehindTornEntries(t *testing.T) {
	for index := range 2 {
		forEachRequest(t, 2, matchRequest(operationAppend, "heads/"), func(w *world, lab *client, hold func(*process) *request) {
			w.killsBackgroundSteps = true
			s, other, entries := w.servers[index], w.servers[1-index], []*request{}
			for _, rival := range w.addClones(3) {
				reconnect := w.refuseConnections(rival, other)
				killed := w.startPush(rival, 1)
				entries = append(entries, w.holdRequest(killed, isCommitAppend))
				w.killProcess(killed)
				reconnect()
			}
			reconnect, p := w.refuseConnections(lab, other), w.startPush(lab, 1)
			if held := hold(p); held != nil {
				for _, entry := range entries { // Together they are as long as an entry, and none has a whole frame.
					w.require(s.appendPiece(entry, len(entry.data)/3) == nil, "%s failed", entry)
				}
				w.deliverRequest(held, delivery{})
			}
			w.requireStatus(p, bkv.PushPartial)
			reconnect()
			w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
			w.runUntilIdle()
			w.requireServed(s, w.getLastCommit())
			w.runCommand(lab, "status", requireHealthyServers)
		})
	}
}

// The witness names the end of the entry's append, which the torn entries of killed rivals separate from its first frame.
func TestReaderOfOneURLAcceptsAnEntryThatOtherAppendsHaveSplit(t *testing.T) {
	for index := range 2 {
		runDirected(t, 2, func(w *world, lab *client) {
			w.killsBackgroundSteps = true
			s, entries := w.servers[index], []*request{}
			for _, rival := range w.addClones(4) {
				reconnect := w.refuseConnections(rival, w.servers[1-index])
				killed := w.startPush(rival, 1)
				entries = append(entries, w.holdRequest(killed, isCommitAppend))
				w.killProcess(killed)
				reconnect()
			}
			p := w.startPush(lab, 1)
			held := w.holdRequest(p, matchServer(index, isCommitAppend))
			w.require(s.appendPiece(held, len(held.data)*3/4) == nil, "%s failed", held)
			for _, entry := range entries {
				w.require(s.appendPiece(entry, len(entry.data)/3) == nil, "%s failed", entry)
			}
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			w.runUntilIdle()
			w.requireServed(s, w.getLastCommit())
			w.runCommand(lab, "status", requireHealthyServers)
		})
	}
}

package sim

import (
	"bytes"
	"testing"
)

// Every frame ends in the same byte, so a piece of another append can complete one that is torn there.
func TestAuditorAttributesACompletedFrameToItsAuthor(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		other := w.addClone(false)
		var entries []*request
		for _, c := range []*client{lab, other} {
			p := w.startPush(c, 1)
			entries = append(entries, w.holdRequest(p, isCommitAppend))
			w.killProcess(p)
		}
		torn, completing := entries[0], entries[1]
		completing.writtenCount = bytes.IndexByte(completing.data, 0xFF) // Its earlier bytes are omitted, as they would void the first entry.
		w.require(w.servers[0].appendPiece(torn, bytes.IndexByte(torn.data, 0xFF)) == nil && w.servers[0].appendPiece(completing, 1) == nil, "an append failed")
		sender := w.history.moves[len(w.history.moves)-1].sender
		w.require(sender == torn.process, "the sender of the last move is %s, expected %s", sender.name, torn.process.name)
	})
}

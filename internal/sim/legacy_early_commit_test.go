package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// countEarlyCommit counts r if it appends a commit entry to server0 before its operation has requested that record's tail.
func (w *world) countEarlyCommit(r *request) {
	switch p := r.process; {
	case r.server.index != 0:
	case r.operation == operationRead && r.path == formatPath:
		p.hasRequestedTail = false
	case r.operation == operationRead && r.path == lengthsPath && r.length > lengthlog.AnchorSize:
		p.hasRequestedTail = true
	case isCommitAppend(r) && !p.hasRequestedTail:
		w.countEvent(earlyCommitEvent)
	}
}

// An early commit precedes the read of the second server, so a commit that only that server has splits the branch.
func TestEarlyCommitAfterAPartialPushOfAnotherWriter(t *testing.T) {
	for holderIndex, expected := range []bkv.PushStatus{bkv.PushRefused, bkv.PushPartial} {
		runOnBothServerKinds(t, func(w *world, author *client) {
			writer := w.addClone(false)
			w.refuseConnections(writer, w.servers[1-holderIndex])
			w.requireStatus(w.startPush(writer, 1), bkv.PushPartial)
			foreign := w.getLastCommit()
			w.runFor(time.Minute)
			w.requireStatus(w.startPush(author, 1), expected)
			w.runCommand(author, "pull, push", pullBranches(""), pushBranch)
			for _, s := range w.servers {
				w.require(s.holdsHead(foreign), "server%d lacks the commit of the other writer", s.index)
			}
		})
	}
}

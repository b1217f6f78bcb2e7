package sim

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

// These are faults that users of similar systems have met, each at every step where it can fall.

func TestDeadClientsLockBlocksNobodyOnFormat2(t *testing.T) {
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		victim := w.startPush(lab, 3)
		held := hold(victim)
		if held == nil {
			return
		}
		w.deliverRequest(held, delivery{})
		w.killProcess(victim)
		w.runUntilIdle()
		// The lock's name holds the rollback copy, which stays intact, or becomes empty or unreadable.
		for _, lock := range held.server.disk.listDirectory("locks") {
			name := "locks/" + lock.Name
			directory, withoutCopy := held.server.disk[name], strings.Join(strings.Split(name, "-")[:2], "-")
			delete(held.server.disk, name)
			held.server.disk[drawElement(w, name, withoutCopy, name[:len(name)-1]+"x")] = directory
		}
		start, pushers := w.getElapsed(), []*process{}
		for range 20 {
			c := w.addClient()
			pushers = append(pushers, w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(1), pushBranch))
		}
		for _, p := range pushers {
			w.requireStatus(p, bkv.PushSaved)
		}
		w.require(w.getElapsed()-start < w.lockTimeout, "the pushes waited for %s", w.getElapsed()-start)
		w.clients = w.clients[:1] // the others have nothing left to sync
	})
}

func TestLostReplyOnALinkThatStaysDownIsUnknownOnFormat2(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
		p := w.startPush(lab, 3)
		held := hold(p)
		if held == nil {
			return
		}
		w.deliverRequest(held, delivery{isReplyLost: true})
		reconnect := w.refuseConnections(lab, held.server)
		if held.path == lengthsPath && !isCommitAppend(held) { // the receipt follows the verdict
			w.requireStatus(p, bkv.PushSaved)
		} else {
			w.requireStatus(p, bkv.PushUnknown)
		}
		w.require(w.coverage["protocol: pack file rolled back"] == 0, "a push of unknown outcome was rolled back")
		reconnect()
		w.runCommand(lab, "push", pushBranch)
	})
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// matchTailRead matches a read of the tail of the length record of s.
func matchTailRead(s *server) matcher {
	return func(r *request) bool {
		return r.server == s && matchRequest(operationRead, lengthsPath)(r) && r.length > lengthlog.AnchorSize
	}
}

// server0 accepts the early commit, loses its disk, and is refilled from server1, whose tail the push reads only then.
func TestEarlyCommitBeforeARepairDoesNotCountAsSaved(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		w.retryTimeout = time.Minute
		repairer := w.addClone(false)
		w.runCommand(author, "commit", w.commitKeys(1))
		head, p := w.getLastCommit(), w.startCommand(author, "push", pushBranch)
		tailRead := w.holdRequest(p, matchTailRead(w.servers[1]))
		w.intercept = func(r *request) bool { return r.process == p && matchTailRead(w.servers[1])(r) }
		w.runUntil("server0 to hold the commit", func() bool { return w.servers[0].holdsHead(head) })
		w.runFor(300 * time.Millisecond)
		w.intercept = nil
		w.pauseProcess(p, w.retryTimeout/2)
		w.servers[0].replaceDisk(newDisk(), 0)
		w.runCommand(repairer, "repair", repairRemote(false))
		w.deliverRequest(tailRead, delivery{})
		isSaved := w.waitForExit(p).status == bkv.PushSaved
		w.require(isSaved == w.servers[0].holdsHead(head), "the status of %s is %q, which server0 contradicts", p.name, p.status)
	})
}

// The entry on server0 has an unknown outcome, and server1 refuses the push.
func TestSyncPullsAfterAnEarlyCommitOnAFailingServer(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		p := w.startCommand(author, "commit, sync", w.commitKeys(1), syncBranch)
		entry := w.holdRequest(p, isCommitAppend)
		w.refuseConnections(author, w.servers[0])
		w.deliverRequest(entry, delivery{isRefused: true})
		w.requireStatus(p, bkv.PushPartial)
		w.require(w.servers[1].holdsHead(w.getLastCommit()), "server1 lacks the commit")
	})
}

// The URLs of a new remote may not be those of one pair, which only the comparison of both servers shows.
func TestStallDoesNotBypassTheFirstCheckOfThePair(t *testing.T) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		w.runCommand(author, "commit, remote add", w.commitKeys(1), func(p *process, r *bkv.Repository) error {
			return r.AddRemote(p.ctx, "added", author.urls...)
		})
		head := w.getLastCommit()
		p := w.startCommand(author, "push", func(p *process, r *bkv.Repository) error {
			return pushRefs(p, r, bkv.PushOptions{Remote: "added"})
		})
		w.deliverAfterStall(w.holdRequest(p, matchTailRead(w.servers[1])))
		w.runFor(stallDuration)
		w.require(!w.servers[0].holdsHead(head), "server0 has the commit before server1 has been compared with it")
		w.requireStatus(p, bkv.PushSaved)
	})
}

// server0 refuses the push, and then stalls in the comparison, which reads an anchor before its checkpoint.
func TestStallAfterARefusalDoesNotSplitTheBranch(t *testing.T) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		writer := w.addClone(false)
		w.pushOwnBranch(w.addClone(false))
		w.runUntilIdle()
		w.refuseConnections(writer, w.servers[1])
		w.requireStatus(w.startPush(writer, 1), bkv.PushPartial)
		w.waitForExit(w.startCommand(writer, "maintain", runCompleteUpkeep))
		w.runUntilIdle()
		p := w.startPush(author, 1)
		w.deliverRequest(w.holdRequest(p, isCommitAppend), delivery{})
		w.deliverAfterStall(w.holdRequest(p, func(r *request) bool {
			return r.server.index == 0 && matchRequest(operationRead, lengthsPath)(r) && r.length == lengthlog.AnchorSize
		}))
		w.requireStatus(p, bkv.PushRefused)
	})
}

// Both servers become unreachable as the early commit lands.
func TestFailureAfterAnEarlyCommitSaysThatThePushMayBeSaved(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		p := w.startPush(author, 1)
		w.intercept = func(r *request) bool {
			isRefused := r.process == p && matchTailRead(r.server)(r)
			if isRefused {
				w.deliverRequest(r, delivery{isRefused: true})
			}
			return isRefused
		}
		w.waitForExit(p)
		w.intercept = nil
		w.require(w.servers[0].holdsHead(w.getLastCommit()), "server0 lacks the commit")
		w.require(strings.Contains(fmt.Sprint(p.err), "may or may not be saved"), "%s ended with %v", p.name, p.err)
	})
}

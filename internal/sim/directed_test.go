package sim

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
)

var directedSeedFlag = flag.Uint64("directed-seed", 0, "the seed of the latencies and of the recovery in directed tests")

// runDirected runs script on a new remote, with every check of a seeded run, and then the recovery
// check. The remote has one commit on the shared branch, which the client passed to script has pushed.
func runDirected(t *testing.T, serverCount int, script func(w *world, first *client)) {
	t.Helper()
	var trace strings.Builder
	run := func(w *world) {
		w.admitsEachRestore = true
		w.createRemote(serverCount)
		first := w.addClient()
		w.runCommand(first, "first push", w.commitKeys(2), pushBranch)
		script(w, first)
		if len(w.servers) == 2 || !w.hasLostData() {
			w.checkRecovery()
		}
	}
	if result := runWorld(t, *directedSeedFlag, nil, run); result.Violation != "" {
		runWorld(t, *directedSeedFlag, &trace, run)
		if testing.Verbose() {
			t.Fatalf("%s\nthe trace is:\n%s", result.Violation, &trace)
		}
		t.Fatalf("%s\nthe trace ends with:\n%s", result.Violation, trace.String()[max(trace.Len()-8000, 0):])
	}
}

// forEachRequest is runDirected once for each request that matches. script starts a process, and
// passes it to hold, which returns the next of that process's requests in turn, undelivered. After
// the last of them hold returns nil, and script must return.
func forEachRequest(t *testing.T, serverCount int, matches matcher, script func(w *world, first *client, hold func(*process) *request)) {
	t.Helper()
	for skippedCount, isDone := 0, false; !isDone; skippedCount++ {
		runDirected(t, serverCount, func(w *world, first *client) {
			script(w, first, func(p *process) *request {
				w.tracef("holding the request after %d others", skippedCount)
				held := w.tryHoldRequest(p, skipMatches(skippedCount, matches))
				if isDone = held == nil; isDone && skippedCount == 0 {
					w.failf("%s sent no matching request", p.name)
				}
				return held
			})
		})
	}
}

type matcher func(*request) bool

func isAnyRequest(*request) bool { return true }

// matchRequest matches an operation on a path that contains pathPart.
func matchRequest(operation, pathPart string) matcher {
	return func(r *request) bool { return r.operation == operation && strings.Contains(r.path, pathPart) }
}

// skipMatches returns a matcher that rejects the first count requests that matches accepts.
func skipMatches(count int, matches matcher) matcher {
	return func(r *request) bool {
		if !matches(r) {
			return false
		}
		count--
		return count < 0
	}
}

// isCommitAppend matches the append of an entry that moves a ref.
func isCommitAppend(r *request) bool { return r.server.auditor.isCommitAppend(r) }

// isServiceAppend matches an append to the record that says whether a server is in service.
func isServiceAppend(r *request) bool {
	return r.operation == operationAppend && trimStore(r.path) == "state"
}

// tryHoldRequest runs the world until p sends a matching request, and returns that undelivered. It
// returns nil if p exits first.
func (w *world) tryHoldRequest(p *process, matches matcher) (held *request) {
	w.intercept = func(r *request) bool {
		if held == nil && r.process == p && matches(r) {
			held = r
		}
		return r == held
	}
	w.runUntil("a request of "+p.name, func() bool { return held != nil || p.isFinished })
	w.intercept = nil
	return held
}

// holdRequest is tryHoldRequest for a request that p must send.
func (w *world) holdRequest(p *process, matches matcher) *request {
	held := w.tryHoldRequest(p, matches)
	w.require(held != nil, "%s exited with %v, without the expected request", p.name, p.err)
	return held
}

// require ends the run unless isTrue.
func (w *world) require(isTrue bool, format string, args ...any) {
	if !isTrue {
		w.failf(format, args...)
	}
}

// requireStatus waits for p, whose push must end with the expected status.
func (w *world) requireStatus(p *process, expected bkv.PushStatus) {
	w.require(w.waitForExit(p).status == expected, "the status of %s is %q (%v), expected %q", p.name, p.status, p.err, expected)
}

// requireCorruption waits for p, which must report corruption, with every one of messageParts.
func (w *world) requireCorruption(p *process, messageParts ...string) {
	w.require(errors.Is(w.waitForExit(p).err, bkv.ErrCorrupt), "%s ended with %v, expected ErrCorrupt", p.name, p.err)
	for _, part := range messageParts {
		w.require(strings.Contains(fmt.Sprint(p.err, p.warnings), part), "the error %q of %s does not name %q", p.err, p.name, part)
	}
}

// addClone returns a new client that has cloned the remote.
func (w *world) addClone(isLazy bool) *client {
	c := w.addClient()
	c.isLazy = isLazy
	w.runCommand(c, "clone")
	return c
}

// startPush starts to commit keyCount keys on the current branch of c, and to push them.
func (w *world) startPush(c *client, keyCount int) *process {
	return w.startCommand(c, "commit, push", w.commitKeys(keyCount), pushBranch)
}

// pushOwnBranch saves a new commit on the branch of c.
func (w *world) pushOwnBranch(c *client) {
	w.runCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(1), pushBranch)
}

// abandonPush leaves a lock and a proved but uncommitted slice in the pack of c.
func (w *world) abandonPush(c *client) {
	p := w.startPush(c, 3)
	w.holdRequest(p, isCommitAppend)
	w.killProcess(p)
	w.runUntilIdle()
}

// abandonUnsyncedEntry kills a push of keyCount keys by c, lets its lock expire, and lands its commit entry
// without an fsync. It returns the request that appended the entry.
func (w *world) abandonUnsyncedEntry(c *client, keyCount int) *request {
	writer := w.startPush(c, keyCount)
	entry := w.holdRequest(writer, isCommitAppend)
	w.killProcess(writer)
	w.expireLocks()
	w.landUnsynced(entry)
	return entry
}

// expireLocks lets the lock timeout pass.
func (w *world) expireLocks() { w.runFor(w.lockTimeout + w.lockTimeout/4) }

// refuseConnections makes s unreachable for c until the returned function is called.
func (w *world) refuseConnections(c *client, s *server) (reconnect func()) {
	c.partitions[s.index] = partition{until: w.getElapsed() + maxWaitTime, plan: delivery{isRefused: true}}
	return func() { c.partitions[s.index] = partition{} }
}

// landUnsynced makes all bytes of a held append visible, but not durable.
func (w *world) landUnsynced(held *request) {
	w.require(held.server.appendPiece(held, len(held.data)-held.writtenCount) == nil, "%s failed", held)
}

// getLastCommit returns the latest acknowledged local commit of any client.
func (w *world) getLastCommit() savedHead { return w.history.committed[len(w.history.committed)-1] }

package sim

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

// restoreBeforeEntry holds the entry of a new clone's push, and restores s in place to a state with that push's barrier and without its slice.
func (w *world) restoreBeforeEntry(s *server) (*process, *request) {
	w.killsBackgroundSteps = true
	w.runCommand(w.addClient(), "first push", w.commitKeys(2), pushBranch)
	writer := w.addClone(false)
	w.runUntilIdle()
	backup, record := s.disk.copyFiles(), s.auditor.getHeadPath(sharedRef)
	p := w.startPush(writer, 1)
	entry := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
	backup[record] = s.disk.copyFiles()[record]
	w.restoreServer(s, backup)
	w.runFor(max(s.downUntil-w.getElapsed(), 0))
	return p, entry
}

func TestPushIsNotSavedIfARestoreInPlaceRemovesOnlyItsSlice(t *testing.T) {
	for serverCount, expected := range map[int]bkv.PushStatus{1: bkv.PushUnknown, 2: bkv.PushPartial} {
		if violation := runWorld(t, 0, nil, func(w *world) {
			w.createRemote(serverCount)
			p, entry := w.restoreBeforeEntry(w.servers[0])
			w.deliverRequest(entry, delivery{})
			w.requireStatus(p, expected)
			w.require(len(w.history.moves) == 2*serverCount, "the servers have accepted %d moves, expected both pushes on each", len(w.history.moves))
		}).Violation; violation != "" {
			t.Errorf("with %d servers: %s", serverCount, violation)
		}
	}
}

func TestKnownIssueRestoreInPlaceAcceptsAnEntryWithoutItsSlice(t *testing.T) {
	var failure error
	violation := runWorld(t, 0, nil, func(w *world) {
		w.createRemote(1)
		p, entry := w.restoreBeforeEntry(w.servers[0])
		w.killProcess(p)
		w.deliverRequest(entry, delivery{})
		w.runUntilIdle()
		failure = w.waitForExit(w.startCommand(w.addClient(), "clone")).err
		w.runCommand(p.client, "repair, verify", repairRemote(false), verifyRemote)
	}).Violation
	if violation != "" {
		failure = errors.New(violation)
	}
	knownissue.ExpectFailure(t, "of an entry after a restore in place", "missing object", failure)
}

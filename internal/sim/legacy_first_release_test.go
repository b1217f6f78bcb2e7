package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// The simulator has a copy of the client in which a process can act like the first release. Its overlay
// makes some functions return early for such a process.

const firstReleaseSource = `package remote
func (s *Server) IsFirstRelease() bool {
	return s.environment.Random.(interface{ IsFirstRelease() bool }).IsFirstRelease()
}
`

// IsFirstRelease is called by the overlay.
func (p *process) IsFirstRelease() bool { return p.isFirstRelease }

// mustAddFirstRelease adds the behaviour of the first release to sources.
func mustAddFirstRelease(t *testing.T, sources overlay) {
	sources[mustGetAbsolutePath(t, "../remote/first_release.go")] = firstReleaseSource
	for _, change := range []struct{ fileName, function, server, results string }{
		// It truncates without a note on the other server, and without reading the seal again.
		{"remote/rollback.go", "confirmSeals", "s", "true, nil"},
		// It appends to the pack of an interrupted or paused push.
		{"push/pack_reuse.go", "claimPacks", "p.server", ""},
		// It takes an unfinished fence for the stale flag.
		{"remote/health.go", "IsStale", "s", "!s.GetSummary().Mark.IsZero()"},
		// It creates a tag on the second server without the first.
		{"push/tags.go", "withholdTag", "m", "false"},
		// It moves a ref on a server that has missed a push of several refs.
		{"push/missed_pushes.go", "waitForReplication", "p.Members[0]", ""},
		// Its maintenance neither scrubs nor replicates.
		{"mirror/maintenance_need.go", "HasRepairableLoss", "s.Members[0]", "false"},
		{"repair/repair.go", "RunStep", "session.ListServers()[0]", "false, nil"},
	} {
		statement := fmt.Sprintf("if %s.IsFirstRelease() { return %s }", change.server, change.results)
		path := mustGetAbsolutePath(t, "../"+change.fileName)
		if err := sources.prependStatement(path, change.function, statement); err != nil {
			t.Fatal(err)
		}
	}
	// The headers of its parts have no table digest.
	const anchor = "slice, err := u.writeSlice(w.ctx, l, content, header.Encode())"
	err := sources.replaceText(mustGetAbsolutePath(t, "../remote/upload/chain.go"), anchor, "if u.server.IsFirstRelease() { header.Depth = 0 };"+anchor)
	if err != nil {
		t.Fatal(err)
	}
}

// hasUnfinishedEpoch reports whether a server has the mark of a fence, which the first release takes for the stale flag.
func (w *world) hasUnfinishedEpoch() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool {
		if s.auditor != nil {
			return s.auditor.visible.replay.GetSummary().HasFormat1FenceMark()
		}
		return newLogState().applyPrefix(s.disk.getData(lengthsPath)).replay.GetSummary().HasFormat1FenceMark()
	})
}

// recordFences sets process.overlapsFence. It follows the start of each process, and each change of a length record.
func (w *world) recordFences() {
	for _, p := range w.processes {
		p.overlapsFence = p.overlapsFence || (p.isFirstRelease && w.hasUnfinishedEpoch())
	}
}

// hasFailedOnFence reports whether p is of the first release, and has refused a server because of a fence.
func (p *process) hasFailedOnFence() bool {
	if !p.isFirstRelease || p.err == nil || !strings.Contains(p.err.Error(), "is being repaired") {
		return false
	}
	// A zeroed reply can hide the entry that has cleared the mark.
	return p.overlapsFence || (p.zeroedPaths[lengthsPath] && slices.ContainsFunc(p.world.servers, hasNewEpoch))
}

// finishEpochs requires that a push of a current client clears the mark of any fence whose author has not done so.
func (w *world) finishEpochs() {
	w.runUntilIdle()
	if w.hasUnfinishedEpoch() {
		w.countEvent("recovery: epoch finished for the first release")
		w.pushOwnBranch(w.addClient())
		w.runUntilIdle()
		w.require(!w.hasUnfinishedEpoch(), "liveness: a push has not cleared the mark of a fence")
	}
}

// runCommandAcrossFence is runCommand. If the first release refuses a server because of a fence, its command must succeed
// once finishEpochs has run.
func (w *world) runCommandAcrossFence(c *client, description string, steps ...step) {
	p := w.waitForExit(w.startCommand(c, description, steps...))
	if p.hasFailedOnFence() {
		w.finishEpochs()
		p = w.startCommand(c, description, steps...)
	}
	w.requireSuccess(p)
}

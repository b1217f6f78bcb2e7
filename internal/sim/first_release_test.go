package sim

import (
	"fmt"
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

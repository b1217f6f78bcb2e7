package upgrade_test

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv/internal/remotetest"
)

// Both servers are in service for release 0.3. An upgrade of them would leave the replacement in the old format, without a fence.
func TestUpgradeRefusesARetiredServerThatAnEarlierReleaseHasHealed(t *testing.T) {
	t.Parallel()
	f := openFixtureStage(t, "retired", "retired")
	f.URLs[1] += "/retired"
	f.expectRefusal(f.URLs[1] + ": a repair has replaced this server")
}

// Either the URL or the marker of the admission identifies the replacement, which can have moved, or have been restored without it.
func TestUpgradeAcceptsTheReplacementOfARetiredServer(t *testing.T) {
	t.Parallel()
	moved, restored := openFixture(t, "retired"), openFixture(t, "retired")
	moved.URLs[1] += "/moved"
	MustSucceed(os.RemoveAll(filepath.Join(restored.Roots[1], "packs", "epochs")))
	for _, f := range []fixture{moved, restored} {
		f.completeUpgrade()
		f.expectOldContent()
	}
}

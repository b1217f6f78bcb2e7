package losstest

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueRemoteWithALostCommitHasNoAncestryIndex(t *testing.T) {
	t.Parallel()
	hasIndex := func(losesCommit bool) bool {
		servers := NewLocal(t, 1)
		author := servers.CloneFrom()
		gap := commitVersions(t, author, "first", "gap")
		pushVersions(t, author, "last")
		if losesCommit {
			corruptObject(servers, gap, 0)
			acceptLoss(servers)
		}
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
		MustReturn(servers.CloneFrom().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		return len(servers.GlobFiles(0, "buckets/ancestry/manifest")) > 0
	}
	var failure error
	if !hasIndex(false) {
		t.Fatal("a remote without a loss has no ancestry index")
	} else if !hasIndex(true) {
		failure = errors.New("the remote has no ancestry index after the loss")
	}
	knownissue.ExpectFailure(t, "N40", "after the loss", failure)
}

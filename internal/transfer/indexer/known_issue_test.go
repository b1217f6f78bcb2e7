package indexer_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueSingleServerHasNoAncestryIndex(t *testing.T) {
	countCommits := func(serverCount int) int {
		servers := NewLocal(t, serverCount)
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.AncestryObjectCount = 1 })
		author := servers.CloneFrom()
		pushLine(t, author, 10)
		MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		return countIndexedCommits(servers, 0)
	}
	var failure error
	if countCommits(2) == 0 {
		t.Fatal("a pair has indexed no commit")
	} else if countCommits(1) == 0 {
		failure = errors.New("a single server has indexed no commit")
	}
	knownissue.ExpectFailure(t, "N40", "indexed no commit", failure)
}

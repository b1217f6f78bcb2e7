package indexer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// measureIndexingStep returns the bytes that a step reads to continue the ancestry index of one push of commitCount commits.
func measureIndexingStep(t *testing.T, commitCount int) int64 {
	const commitLimit = 30
	servers := NewLocal(t, 1)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		sizes := &environment.Sizes
		sizes.AncestryObjectCount, sizes.AncestryCommitCount, sizes.MaxStepDuration = 1, commitLimit, time.Nanosecond
	})
	pushLine(t, servers.CloneFrom(), commitCount)
	operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
	defer operator.Close()
	MustSucceed(operator.AddRemote(t.Context(), bkv.DefaultRemote, servers.URLs...))
	for range 40 {
		previousCount := countIndexedCommits(servers, 0)
		_, byteCount := servers.CountReads(func() {
			session := MustReturn(OpenBackend(operator, bkv.DefaultRemote))
			defer session.Close()
			MustReturn(session.RunStep(t.Context(), backend.Step{Duration: time.Nanosecond, LeaseContext: t.Context()}))
		})
		if previousCount > 0 && countIndexedCommits(servers, 0) > previousCount {
			return byteCount
		}
	}
	t.Fatal("no step has continued the index")
	return 0
}

func TestKnownIssueEachStepDownloadsAllCommitsOfALongPush(t *testing.T) {
	t.Parallel()
	var failure error
	if short, long := measureIndexingStep(t, 200), measureIndexingStep(t, 1600); long > 3*short {
		failure = fmt.Errorf("a step has read %d bytes for a push of 200 commits and %d for one of 1,600, expected sublinear growth", short, long)
	}
	knownissue.ExpectFailure(t, "N40", "expected sublinear growth", failure)
}

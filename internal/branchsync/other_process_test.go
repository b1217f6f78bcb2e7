package branchsync_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestCommitsOfAnotherProcessCostNoFurtherRequests(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, remote *Remote) {
		watcher := remote.CloneFrom()
		other := MustReturn(bkv.Open(watcher.Directory(), *GetOptions(watcher)))
		defer func() { MustSucceed(other.Close()) }()
		var requestCounts []int64
		for index, committer := range []*bkv.Repository{watcher, watcher, other, other, other} {
			CommitKey(t, committer, fmt.Sprint("key", index), "value")
			requestCounts = append(requestCounts, MustReturn(watcher.Sync(t.Context(), bkv.SyncOptions{})).RequestCount)
		}
		if requestCounts[4] > requestCounts[1] {
			t.Errorf("request counts = %v, expected no more for the last sync than for the second", requestCounts)
		}
	})
}

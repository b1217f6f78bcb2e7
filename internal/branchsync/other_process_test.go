package branchsync_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestCommitsOfAnotherProcessCostNoFurtherRequests(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, remote *Remote) {
		// A sync's own count may or may not include the witnesses and confirmations, whose replies it does not await.
		var requestCount atomic.Int64
		for index := range remote.URLs {
			remote = remote.WithRequestErrors(index, func(transport.Request) error {
				requestCount.Add(1)
				return nil
			})
		}
		watcher := remote.CloneFrom()
		other := MustReturn(bkv.Open(watcher.Directory(), *GetOptions(watcher)))
		defer func() { MustSucceed(other.Close()) }()
		var requestCounts []int64
		for index, committer := range []*bkv.Repository{watcher, watcher, other, other, other} {
			CommitKey(t, committer, fmt.Sprint("key", index), "value")
			MustReturn(watcher.Sync(t.Context(), bkv.SyncOptions{}))
			synctest.Wait()
			requestCounts = append(requestCounts, requestCount.Swap(0))
		}
		if requestCounts[4] > requestCounts[1] {
			t.Errorf("request counts = %v, expected no more for the last sync than for the second", requestCounts)
		}
	})
}

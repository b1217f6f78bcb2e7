package offers_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestConcurrentSyncsOfOneBranchLoseNothing(t *testing.T) {
	const labCount = 24
	remote := StartOnHTTP(t, 2)
	var labs []*bkv.Repository
	for index := range labCount {
		labs = append(labs, remote.CloneFrom())
		CommitRandomValues(t, labs[index], fmt.Sprint("lab", index), 2, 100)
	}
	remote.SetFaults(fileserver.Faults{AbortRate: 0.05, LostReplyRate: 0.01, Latency: 4 * time.Millisecond})
	var group sync.WaitGroup
	for _, lab := range labs {
		group.Go(func() {
			if result, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil || result.Status != bkv.PushSaved {
				t.Errorf("sync = %q, %v", result.Status, err)
			}
		})
	}
	group.Wait()
	for _, url := range remote.URLs {
		if count := len(ReadAllValues(t, remote.CloneFrom(url), "main")); count != 2*labCount {
			t.Errorf("%s has %d values, expected %d", url, count, 2*labCount)
		}
	}
}

func TestSyncDoesNotMergeARefusedPush(t *testing.T) {
	remote := StartOnHTTP(t, 1)
	winner, pusher, syncer := remote.CloneFrom(), remote.CloneFrom(), remote.CloneFrom()
	CommitRandomValues(t, winner, "winner", 1, 10)
	CommitRandomValues(t, pusher, "pusher", 1, 10)
	CommitRandomValues(t, syncer, "syncer", 1, 10)
	ExpectPush(t, winner, bkv.PushSaved, nil)
	ExpectPush(t, pusher, bkv.PushRefused, bkv.ErrRefused)
	MustReturn(syncer.Sync(t.Context(), bkv.SyncOptions{}))
	if values := ReadAllValues(t, remote.CloneFrom(), "main"); len(values) != 2 || values["pusher/0"] != "" {
		t.Errorf("the branch has %d values, expected those of the winner and the syncer", len(values))
	}
}

package branchsync_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Another client changes the resolved key before each entry of the sync.
func TestSyncWithResolutionsEndsBesideAFasterWriter(t *testing.T) {
	const maxOvertakeCount = 40
	servers := StartLocal(t, 1)
	fast := servers.CloneFrom()
	SaveNewCommit(t, fast, "base")
	overtakeCount := 0
	slow := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) && overtakeCount < maxOvertakeCount {
			overtakeCount++
			CommitKey(t, fast, "status", fmt.Sprint(overtakeCount))
			ExpectPush(t, fast, bkv.PushSaved, nil)
		}
		return nil
	}).CloneFrom()
	CommitKey(t, slow, "status", "slow")
	_, err := slow.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "status", Take: bkv.TakeOurs}}}})
	if !errors.Is(err, bkv.ErrRefused) || overtakeCount == maxOvertakeCount {
		t.Errorf("the sync returned %v after %d pushes of the other client, expected ErrRefused", err, overtakeCount)
	}
	ExpectValue(t, slow, "HEAD", "status", "slow")
}

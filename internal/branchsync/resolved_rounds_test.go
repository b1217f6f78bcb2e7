package branchsync_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const maxOvertakeCount = 40

// syncBesideFasterWriter runs a sync with a resolution. Another client changes the resolved key before each of its first maxOvertakeCount entries.
func syncBesideFasterWriter(t *testing.T) (slow *bkv.Repository, overtakeCount int, err error) {
	servers := StartLocal(t, 1)
	fast := servers.CloneFrom()
	SaveNewCommit(t, fast, "base")
	slow = servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) && overtakeCount < maxOvertakeCount {
			overtakeCount++
			CommitKey(t, fast, "status", fmt.Sprint(overtakeCount))
			ExpectPush(t, fast, bkv.PushSaved, nil)
		}
		return nil
	}).CloneFrom()
	CommitKey(t, slow, "status", "slow")
	_, err = slow.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "status", Take: bkv.TakeOurs}}}})
	return slow, overtakeCount, err
}

func TestSyncWithResolutionsEndsBesideAFasterWriter(t *testing.T) {
	slow, overtakeCount, err := syncBesideFasterWriter(t)
	if !errors.Is(err, bkv.ErrRefused) || overtakeCount == maxOvertakeCount {
		t.Errorf("the sync returned %v after %d pushes of the other client, expected ErrRefused", err, overtakeCount)
	}
	ExpectValue(t, slow, "HEAD", "status", "slow")
}

func TestKnownIssueSyncWithResolutionsIsRefusedBesideAFasterWriter(t *testing.T) {
	_, _, err := syncBesideFasterWriter(t)
	knownissue.ExpectFailure(t, "CO9", "has moved during each of 8 rounds", err)
}

package losstest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestCorruptListOfAcceptedLossesFailsNoMergeOrPush(t *testing.T) {
	servers := startWithClonesOnDisk(t, 1)
	follower, _ := loseMergeOfLab(t, servers, false)
	MustReturn(follower.Sync(t.Context(), bkv.SyncOptions{}))
	MustSucceed(SwitchTo(t.Context(), follower, "side"))
	CommitKey(t, follower, "side", "text")
	MustSucceed(SwitchTo(t.Context(), follower, "main"))
	path := filepath.Join(GetStoreDirectory(follower), "files", "accepted-losses.data")
	EditFile(path, func(data []byte) []byte { return data[:1] })
	follower = reopenClone(servers, follower)
	CommitKey(t, follower, "note", "text")
	MustReturn(follower.Merge(t.Context(), []string{"side"}, bkv.MergeOptions{}))
	ExpectPush(t, follower, bkv.PushSaved, nil)

	// Without either copy, a fetch reads the list again.
	EditFile(filepath.Join(filepath.Dir(path), "accepted-losses-copy.data"), func(data []byte) []byte { return data[:1] })
	follower = reopenClone(servers, follower)
	MustReturn(follower.Fetch(t.Context(), bkv.FetchOptions{}))
	MustReturn(follower.Merge(t.Context(), []string{"side"}, bkv.MergeOptions{}))
	MustSucceed(os.Remove(path))
	MustReturn(reopenClone(servers, follower).Sync(t.Context(), bkv.SyncOptions{}))
}

func TestDiscardedCommitOfAnInterruptedPushFailsNoLaterPush(t *testing.T) {
	servers := startWithClonesOnDisk(t, 1)
	ctx := t.Context()
	PushLongHistory(t, servers.CloneFrom())
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			return transport.ErrRejected
		}
		return nil
	}).NewClone(t, true)
	CommitKey(t, lab, "interrupted", "value")
	ExpectPush(t, lab, bkv.PushUnknown, transport.ErrRejected)
	MustSucceed(SwitchTo(ctx, lab, "other", "origin/main"))
	MustReturn(lab.DeleteBranch(ctx, "main", true))
	CommitRandomValues(t, lab, "large", 2000, 100) // its index run outlasts the pack
	MustSucceed(SwitchTo(ctx, lab, "last", "origin/main"))
	MustReturn(lab.DeleteBranch(ctx, "other", true))
	MustSucceed(lab.Close())
	MustSucceed(os.Remove(filepath.Join(GetStoreDirectory(lab), "packs", "000000")))
	MustSucceed(os.RemoveAll(filepath.Join(GetStoreDirectory(lab), "commit-graph"))) // the merge of a sync may not be indexed
	lab = reopenClone(servers, lab)
	for range 2 { // each discards at most bkv.MaxProblems objects
		_, _ = lab.Repair(ctx, bkv.RepairOptions{})
	}
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	for range 2 {
		MustReturn(lab.Push(ctx, bkv.PushOptions{}))
	}
}

package lazy_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLazyReadFollowsAChangeOfURLsByAnotherProcess(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	for _, prefix := range []string{"value", "later"} {
		CommitRandomValues(t, author, prefix, 5, 30_000)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	reader := servers.CloneLazily()
	otherProcess := MustReturn(bkv.Open(reader.Directory(), servers.Options))
	defer otherProcess.Close()
	for index := range 5 {
		url := servers.URLs[index%2]
		MustSucceed(otherProcess.SetRemoteURLs(ctx, bkv.DefaultRemote, url))
		MustReturn(reader.Get(ctx, "main", fmt.Sprint("value/", index)))
	}
}

func TestLazyMergeDownloadsOnTheConnectionsOfItsTransfer(t *testing.T) {
	for name, run := range map[string]func(*bkv.Repository) bkv.MergeResult{
		"pull": func(r *bkv.Repository) bkv.MergeResult {
			return MustReturn(r.Pull(t.Context(), bkv.PullOptions{})).MergeResult
		},
		"sync": func(r *bkv.Repository) bkv.MergeResult {
			return MustReturn(r.Sync(t.Context(), bkv.SyncOptions{})).Merge
		},
	} {
		t.Run(name, func(t *testing.T) {
			remote := StartMetered(t)
			writer := remote.NewClone(t, false)
			PushCommits(t, writer, "base", 1, 100)
			lazy := remote.NewClone(t, true)
			CommitKey(t, lazy, "local", "1")
			PushCommits(t, writer, "remote", 2, 100)

			before := GetStore(lazy).GetCounters()
			if status := run(lazy).Status; status != bkv.MergeMerged {
				t.Fatalf("status = %q, expected %q", status, bkv.MergeMerged)
			}
			if added := GetStore(lazy).GetCounters().Subtract(before); added.RequestCount > 0 {
				t.Errorf("another session sent %d requests, expected 0", added.RequestCount)
			}
		})
	}
}

func TestLazySyncDuringAnOutageOpensNoOtherSession(t *testing.T) {
	servers := StartOnHTTP(t, 2)
	writer := servers.CloneFrom()
	PushCommits(t, writer, "base", 1, 100)
	lazy := servers.CloneLazily()
	CommitKey(t, lazy, "local", "1")
	PushCommits(t, writer, "remote", 2, 100)
	servers.Servers[0].Close()
	CommitRandomValues(t, writer, "unsaved", 5, 30_000)
	ExpectPush(t, writer, bkv.PushPartial, bkv.ErrPartial)

	before := GetStore(lazy).GetCounters()
	if result, err := lazy.Sync(t.Context(), bkv.SyncOptions{}); result.Status != bkv.PushPartial {
		t.Fatalf("status = %q (%v), expected %q", result.Status, err, bkv.PushPartial)
	}
	if added := GetStore(lazy).GetCounters().Subtract(before); added.RequestCount > 0 {
		t.Errorf("another session sent %d requests, expected 0", added.RequestCount)
	}
}

package lazy_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lazy"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// getBuildCommands returns the commands with which a clone can come to depend on origin/topic.
func getBuildCommands(ctx context.Context, topic bkv.Hash) map[string]func(*bkv.Repository) {
	return map[string]func(*bkv.Repository){
		"switch":     func(r *bkv.Repository) { MustReturn(r.Switch(ctx, "topic")) },
		"switch new": func(r *bkv.Repository) { MustReturn(r.SwitchToNewBranch(ctx, "new", "origin/topic~1")) },
		"branch":     func(r *bkv.Repository) { MustReturn(r.CreateBranch(ctx, "new", topic.String())) },
		"tag":        func(r *bkv.Repository) { MustReturn(r.CreateTag(ctx, "v1", "origin/topic")) },
		"pull":       func(r *bkv.Repository) { MustReturn(r.Pull(ctx, bkv.PullOptions{Branch: "topic"})) },
		"merge": func(r *bkv.Repository) {
			MustSucceed(r.PutBytes(ctx, "own", []byte("1")))
			MustReturn(r.Commit(ctx, "own"))
			MustReturn(r.Merge(ctx, []string{"origin/topic"}, bkv.MergeOptions{}))
		},
		"cherry-pick": func(r *bkv.Repository) { MustReturn(r.CherryPick(ctx, "origin/topic", bkv.PickOptions{})) },
		"restore":     func(r *bkv.Repository) { MustReturn(r.Restore(ctx, "origin/topic", nil, []string{"unsaved"})) },
	}
}

func TestLazyCloneCanPushAfterLosingAPartialPushThatItBuiltOn(t *testing.T) {
	for name := range getBuildCommands(t.Context(), bkv.Hash{}) {
		for variant := range 4 {
			lostIndex, isOutageOver := variant%2, variant < 2
			t.Run(fmt.Sprintf("%s, server %d, outage over %t", name, lostIndex, isOutageOver), func(t *testing.T) {
				ctx, pair := t.Context(), StartLocal(t, 2)
				author := pair.OpenClone(false)
				CommitRandomValues(t, author, "saved", 4, UnsavedValueSize)
				MustReturn(author.Push(ctx, bkv.PushOptions{}))
				lazyClone := pair.OpenClone(true)

				pair.Servers[1-lostIndex].IsDown.Store(true)
				MustReturn(author.SwitchToNewBranch(ctx, "topic", "HEAD"))
				PushPartially(t, author, "unsaved/a")
				topic := PushPartially(t, author, "unsaved/b")
				pair.Servers[1-lostIndex].IsDown.Store(!isOutageOver)
				if fetched := MustReturn(lazyClone.Fetch(ctx, bkv.FetchOptions{})); fetched.DataBytes >= UnsavedValueSize {
					t.Errorf("the fetch downloaded %d bytes, expected no value", fetched.DataBytes)
				}
				getBuildCommands(ctx, topic)[name](lazyClone)
				expectNotDownloaded(t, lazyClone, "saved/0")
				CommitKeys(t, lazyClone, "result", 0, 1)

				pair.Servers[1-lostIndex].IsDown.Store(false)
				pair.ReplaceDisk(lostIndex, "")
				ExpectRepair(t, pair.OpenClone(true), bkv.RepairOptions{}, nil)
				MustReturn(lazyClone.Push(ctx, bkv.PushOptions{Branches: []string{"*"}, Tags: true}))
				MustReturn(pair.OpenClone(false).Verify(ctx))
			})
		}
	}
}

func expectNotDownloaded(t *testing.T, lazyClone *bkv.Repository, key string) {
	t.Helper()
	entry := CollectItems(MustReturn(lazyClone.OpenSnapshot(t.Context(), "main")).List(t.Context(), key))[0]
	if entry.Key != key {
		t.Fatalf("the first key with the prefix %q is %q", key, entry.Key)
	}
	if MustReturn(GetStore(lazyClone).Has(entry.Hash)) {
		t.Errorf("the lazy clone has downloaded the saved value of %q", key)
	}
}

func TestNewLazyCloneDuringAnOutageDownloadsOnlyTheUnsavedPushes(t *testing.T) {
	for variant := range 4 {
		downIndex, hasPartialPush := variant%2, variant&2 != 0
		t.Run(fmt.Sprintf("server %d, partial %t", downIndex, hasPartialPush), func(t *testing.T) {
			ctx, pair := t.Context(), StartLocal(t, 2)
			author := pair.OpenClone(false)
			CommitRandomValues(t, author, "saved", 40, UnsavedValueSize)
			MustReturn(author.Push(ctx, bkv.PushOptions{}))
			pair.Servers[downIndex].IsDown.Store(true)
			if hasPartialPush {
				PushPartially(t, author, "unsaved")
			}
			lazyClone := pair.OpenClone(true)
			for index := range 40 {
				expectNotDownloaded(t, lazyClone, fmt.Sprint("saved/", index))
			}
			if _, err := lazyClone.Get(lazy.WithoutDownloads(ctx), "main", "unsaved/3"); hasPartialPush && err != nil {
				t.Errorf("the lazy clone lacks an unsaved value: %v", err)
			}
		})
	}
}

func TestLazyCloneDownloadsALongUnsavedHistory(t *testing.T) {
	ctx, pair := t.Context(), StartLocal(t, 2)
	author := pair.OpenClone(false)
	PushLongHistory(t, author)
	oneServer := pair.OpenClone(false)
	MustSucceed(oneServer.SetRemoteURLs(ctx, bkv.DefaultRemote, pair.Roots[0]))
	const pushCount = 150 // their entries fill several windows of the backward scan
	for index := range pushCount {
		CommitKeys(t, oneServer, "unsaved", index, index+1)
		if _, err := oneServer.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
			t.Fatalf("push = %v, expected ErrPartial", err)
		}
	}
	for _, isDown := range []bool{false, true} {
		pair.Servers[1].IsDown.Store(isDown)
		lazyClone := pair.OpenClone(true)
		for index := range pushCount {
			MustReturn(lazyClone.Get(lazy.WithoutDownloads(ctx), "main", GetTestKey("unsaved", index)))
		}
	}
}

func TestLazyFetchWithoutWritesSurvivesAPowerLoss(t *testing.T) {
	for _, writeErr := range []error{transport.ErrRejected, transport.ErrNoSpace} {
		for _, valueSize := range []int{10, UnsavedValueSize} {
			t.Run(fmt.Sprint(writeErr, ", ", valueSize), func(t *testing.T) {
				ctx, single := t.Context(), StartLocal(t, 1)
				server, author := single.Servers[0], single.OpenClone(false)
				PushCommits(t, author, "saved", 1, 1)
				reader := single.OpenClone(true)
				lengthsPath := single.GetRecordPath(0, "heads/main")
				durableLength := MustReturn(os.Stat(lengthsPath)).Size()

				// The push then looks like one whose entry is written but not yet synced.
				CommitRandomValues(t, author, "provisional", 2, valueSize)
				MustReturn(author.Push(ctx, bkv.PushOptions{}))
				single.HideAcknowledgement("heads/main")
				server.WriteError.Store(&writeErr)
				MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))

				MustSucceed(os.Truncate(lengthsPath, durableLength))
				expected := MustReturn(author.Get(ctx, "main", "provisional/1"))
				ExpectValue(t, reader, "origin/main", "provisional/1", string(expected))
			})
		}
	}
}

func TestLazyCloneBuildsOnSavedHeadsOffline(t *testing.T) {
	servers, _, _ := startLazySource(t, false)
	servers.RunOffline(servers.OpenClone(true), func(offline *bkv.Repository) {
		MustReturn(offline.CreateBranch(t.Context(), "old", "origin/lab~2"))
		MustReturn(offline.Switch(t.Context(), "lab"))
	})
}

func TestCherryPickOfASavedCommitDownloadsNoValue(t *testing.T) {
	servers, _, _ := startLazySource(t, false)
	lazyClone := servers.OpenClone(true)
	MustReturn(lazyClone.CherryPick(t.Context(), "origin/lab", bkv.PickOptions{}))
	expectNotDownloaded(t, lazyClone, GetTestKey("lab", 99))
}

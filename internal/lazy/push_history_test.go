package lazy_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushOfALazyCloneSendsNoDeferredHistory(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T, servers *Remote, writer *bkv.Repository) *bkv.Repository{
		"one server lacks a merge": func(t *testing.T, servers *Remote, writer *bkv.Repository) *bkv.Repository {
			lab := servers.CloneFrom()
			CommitKey(t, lab, "lab", "1")
			SaveNewCommit(t, writer, "writer")
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			GetOptions(lab).Remote.RetryTimeout = time.Second
			servers.Servers[1].IsDown.Store(true)
			ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
			servers.Servers[1].IsDown.Store(false)
			return servers.CloneLazily()
		},
		"a repair follows the fork point": func(t *testing.T, servers *Remote, writer *bkv.Repository) *bkv.Repository {
			analyst := servers.CloneLazily()
			MustSucceed(SwitchTo(t.Context(), analyst, "analysis"))
			SaveNewCommit(t, writer, "writer")
			MustReturn(analyst.Fetch(t.Context(), bkv.FetchOptions{}))
			ExpectRepair(t, writer, bkv.RepairOptions{}, nil)
			return analyst
		},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartLocal(t, 2)
			writer := servers.CloneFrom()
			CommitRandomValues(t, writer, "old", 20, 10_000)
			PushLongHistory(t, writer)
			analyst := prepare(t, servers, writer)
			CommitKey(t, analyst, "note", "1")
			ExpectPush(t, analyst, bkv.PushSaved, nil)
			for index := range servers.URLs {
				if count := len(servers.FindCopies(index, ReadAllValues(t, writer, "main")["old/0"])); count != 1 {
					t.Errorf("server %d has %d copies of an old value, expected 1", index, count)
				}
			}
		})
	}
}

func TestRevertThatTakesAnUnsavedValueCanBePushedAfterItsServerIsLost(t *testing.T) {
	servers, ctx := StartLocal(t, 2), t.Context()
	lab := servers.CloneFrom()
	CommitKey(t, lab, "gain", "1")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	analyst, unsaved := servers.CloneLazily(), GetRevision(200_000, 0)
	CommitKey(t, analyst, "gain", "2")
	for _, clone := range []*bkv.Repository{lab, analyst} {
		GetOptions(clone).Remote.RetryTimeout = time.Second
	}
	servers.Servers[1].IsDown.Store(true)
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	CommitKey(t, lab, "gain", unsaved)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)

	MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{}))
	options := bkv.PickOptions{MergeOptions: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "gain", Take: "base"}}}}
	MustReturn(analyst.Revert(ctx, "origin/lab", options))
	servers.Servers[0].IsDown.Store(true)
	if _, err := analyst.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	servers.Options.Remote.AllowPartial = false
	ExpectValue(t, servers.CloneFrom(servers.URLs[1]), "origin/main", "gain", unsaved)
}

func TestFirstPushOfANewLabDownloadsNoHistory(t *testing.T) {
	servers := StartMetered(t)
	writer := servers.CloneFrom()
	oldest := PushLongHistory(t, writer)[0]
	lab := servers.OpenClone(true, "lab", "main")
	CommitKey(t, lab, "lab/first", "1")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	if MustReturn(GetStore(lab).Has(oldest)) {
		t.Error("the push of a root commit has downloaded the history of main")
	}
}

package selector_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend/selector"
	"github.com/cuvela/bkv/internal/leaktest"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

// startFormat3 returns a pair with one saved commit, whose clones fail the test with any warning.
func startFormat3(t *testing.T) (*Remote, bkv.Hash) {
	t.Parallel()
	servers := StartWithFormat(t, 2, 3)
	servers.Options.Remote.OnWarning = func(message string) { t.Errorf("unexpected warning: %s", message) }
	return servers, SaveNewCommit(t, servers.CloneFrom(), "first")
}

func TestOnlyTheFirstContactOfACloneTriesAnotherFormat(t *testing.T) {
	servers, _ := startFormat3(t)
	var legacyReadCount atomic.Int64
	lab := servers.WithReadHook(0, func(path string) error {
		if path == "format" || path == "lengths" {
			legacyReadCount.Add(1)
		}
		return nil
	}).CloneLazily()
	if legacyReadCount.Swap(0) == 0 {
		t.Error("the clone has not read the format file")
	}
	SaveNewCommit(t, lab, "second")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	MustReturn(lab.ListRemote(t.Context(), ""))
	ReadAllValues(t, lab, "main")
	if count := legacyReadCount.Load(); count > 0 {
		t.Errorf("later commands made %d reads of the format file or of format 2, expected none", count)
	}
}

func TestEachOperationCanBeTheFirstContact(t *testing.T) {
	servers, head := startFormat3(t)
	ctx := t.Context()
	getError := func(_ any, err error) error { return err }
	for name, operation := range map[string]func(*bkv.Repository) error{
		"fetch":     func(r *bkv.Repository) error { return getError(r.Fetch(ctx, bkv.FetchOptions{Lazy: true})) },
		"pull":      func(r *bkv.Repository) error { return getError(r.Pull(ctx, bkv.PullOptions{})) },
		"sync":      func(r *bkv.Repository) error { return getError(r.Sync(ctx, bkv.SyncOptions{})) },
		"ls-remote": func(r *bkv.Repository) error { return getError(r.ListRemote(ctx, "")) },
		"reflog":    func(r *bkv.Repository) error { return getError(r.ReadReflog(ctx, "")) },
		"verify":    func(r *bkv.Repository) error { return getError(r.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})) },
		"repair":    func(r *bkv.Repository) error { return getError(r.Repair(ctx, bkv.RepairOptions{})) },
		"maintain":  func(r *bkv.Repository) error { return getError(r.PerformMaintenance(ctx, bkv.MaintenanceOptions{})) },
		"step":      func(r *bkv.Repository) error { return RunMaintenanceStep(ctx, r) },
		"push": func(r *bkv.Repository) error {
			MustSucceed(SwitchTo(ctx, r, "other"))
			CommitKey(t, r, "key", "value")
			result, err := r.Push(ctx, bkv.PushOptions{})
			if len(result.Branches) != 1 {
				t.Errorf("the pushed branches are %v, expected one", result.Branches)
			}
			return err
		},
	} {
		repository := MustReturn(bkv.Init(t.TempDir(), servers.Options))
		MustSucceed(repository.AddRemote(ctx, bkv.DefaultRemote, servers.URLs...))
		err := operation(repository)
		if version := selector.ReadVersion(GetStore(repository), bkv.DefaultRemote); err != nil || version != 3 {
			t.Errorf("%s returned %v and stored version %d, expected version 3", name, err, version)
		}
		MustSucceed(repository.Close())
	}
	if entries := servers.ListFiles(0, "."); len(entries) != 2 {
		t.Errorf("the server has %v, expected only the format file and the store directory", entries)
	}
	servers.Servers[0].Close()
	if listing, err := bkv.ListRemote(ctx, servers.URLs, servers.Options.Remote); !errors.Is(err, bkv.ErrPartial) || listing.Branches[0].Commit != head {
		t.Errorf("ListRemote without the first server = %v, %v; expected main at %s and ErrPartial", listing, err, head)
	}
}

func TestNameOfARemovedRemoteCanBeUsedForAnotherFormat(t *testing.T) {
	servers, head := startFormat3(t)
	ctx, lab, older := t.Context(), servers.CloneFrom(), StartWithFormat(t, 1, 2)
	MustSucceed(lab.RemoveRemote(ctx, bkv.DefaultRemote))
	MustSucceed(lab.AddRemote(ctx, bkv.DefaultRemote, older.URLs...))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	ExpectRevision(t, older.CloneFrom(), "main", head)
}

func TestMaintenanceLoopCanBeTheFirstContact(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lab := NewLocalWithFormat(t, 2, 3).CloneFrom()
		MustSucceed(selector.ForgetVersion(GetStore(lab), bkv.DefaultRemote)) // as after another clone's upgrade of the remote
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{
			Mode: bkv.MaintenanceLoop, OnFailure: func(err error) { t.Errorf("a step has failed: %v", err) },
		}))
		if version := selector.ReadVersion(GetStore(lab), bkv.DefaultRemote); version != 3 {
			t.Errorf("the stored version is %d, expected 3", version)
		}
	})
}

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var smallFixtures = []string{"small-0.1", "small-0.2", "small-0.3", "small-0.4", "small-single"}

// A program with only the protocol of format 3 meets the old remote, also with the store directory of a preparation.
func TestEachCommandRefusesAnOldRemoteAndChangesNothing(t *testing.T) {
	forEachFixture(t, []string{"small-0.1", "small-0.4", "small-single"}, func(t *testing.T, name string) {
		ctx, f := t.Context(), openFixture(t, name)
		lab, lazy := f.openClone("lab"), f.openClone("lazy")
		getError := func(_ any, err error) error { return err }
		for _, isPrepared := range []bool{false, true} {
			if isPrepared {
				MustSucceed(f.upgradeWith(bkv.ConvertOptions{Prepare: true}))
			}
			before, status := f.readFiles("*"), fmt.Sprint(MustReturn(lab.GetStatus(ctx, "")))
			for command, run := range map[string]func(context.Context) error{
				"push":      func(ctx context.Context) error { return getError(lab.Push(ctx, bkv.PushOptions{})) },
				"fetch":     func(ctx context.Context) error { return getError(lab.Fetch(ctx, bkv.FetchOptions{})) },
				"pull":      func(ctx context.Context) error { return getError(lab.Pull(ctx, bkv.PullOptions{})) },
				"sync":      func(ctx context.Context) error { return getError(lab.Sync(ctx, bkv.SyncOptions{})) },
				"ls-remote": func(ctx context.Context) error { return getError(lab.ListRemote(ctx, "")) },
				"reflog":    func(ctx context.Context) error { return getError(lab.ReadReflog(ctx, "")) },
				"status":    func(ctx context.Context) error { return getError(lab.GetRemoteStatus(ctx, "")) },
				"config":    func(ctx context.Context) error { return getError(lab.ConfigureRemote(ctx, "", "max-push-size", "0")) },
				"gc":        func(ctx context.Context) error { return getError(lab.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{})) },
				"verify":    func(ctx context.Context) error { return getError(lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})) },
				"repair":    func(ctx context.Context) error { return getError(lab.Repair(ctx, bkv.RepairOptions{})) },
				"admit": func(ctx context.Context) error {
					return getError(lab.Repair(ctx, bkv.RepairOptions{Admit: true, AcceptLoss: true}))
				},
				"maintain": func(ctx context.Context) error {
					return getError(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
				},
				"lazy read": func(ctx context.Context) error { return getError(lazy.Get(ctx, "main", "large/0")) },
				"delete": func(ctx context.Context) error {
					return lab.ConvertRemote(ctx, bkv.ConvertOptions{DeleteOldFiles: true})
				},
			} {
				// ErrUnreachable would mean that the command has waited for the retry timeout.
				if err := run(ctx); err == nil || !strings.Contains(err.Error(), "run `bkv remote upgrade`") || errors.Is(err, bkv.ErrCorrupt) ||
					errors.Is(err, bkv.ErrUnreachable) && command != "lazy read" {
					t.Errorf("%s (prepared: %t) = %v, expected the advice to upgrade", command, isPrepared, err)
				}
				if after := fmt.Sprint(MustReturn(lab.GetStatus(ctx, ""))); f.readFiles("*") != before || after != status {
					t.Fatalf("%s (prepared: %t) has changed a server, or the status from %s to %s", command, isPrepared, status, after)
				}
			}
		}
		f.completeUpgrade()
		f.expectSavedPush(lab, f.Heads[0])
	})
}

func TestOldCloneSendsOnlyItsNewCommits(t *testing.T) {
	forEachFixture(t, smallFixtures, func(t *testing.T, name string) {
		ctx, f := t.Context(), openFixture(t, name)
		f.completeUpgrade()
		for _, cloneName := range []string{"full", "lazy"} {
			clone := f.openClone(cloneName)
			// The first push gives the clone a seen head that is no ancestor of main.
			MustSucceed(SwitchTo(ctx, clone, cloneName+"/2", "v1"))
			SaveNewCommit(t, clone, "d/")
			MustSucceed(SwitchTo(ctx, clone, cloneName+"/3", "main"))
			CommitKey(t, clone, "e", "1")
			if count := ExpectPush(t, clone, bkv.PushSaved, nil).ObjectCount; count > 8 {
				t.Errorf("the push of %s has sent %d objects, expected at most 8", cloneName, count)
			}
			MustSucceed(SwitchTo(ctx, clone, "main"))
			if status := MustReturn(clone.GetStatus(ctx, "")); status.UnsavedCommitCount > 0 || !status.IsSaved && name >= "small-0.4" {
				t.Errorf("the save status of main in %s is %+v, expected no unsaved commit", cloneName, status)
			}
		}
	})
}

func TestOldLazyCloneReadsItsDeferredHistory(t *testing.T) {
	forEachFixture(t, []string{"long-1", "long-2"}, func(t *testing.T, name string) {
		f := openFixture(t, name)
		lazy := f.openClone("lazy")
		if MustReturn(GetStore(lazy).Has(f.Heads[0])) {
			t.Fatal("the lazy clone has its whole history")
		}
		f.completeUpgrade()
		ExpectRevision(t, lazy, "main~199", f.Heads[0])
		if !maps.Equal(ReadAllValues(t, lazy, "main~190"), ReadAllValues(t, f.openClone("lab"), "main~190")) {
			t.Error("the lazy clone has other values than the source")
		}
	})
}

// The read is the clone's first contact since the upgrade, and the old packs are gone.
func TestOldLazyCloneReadsDuringAnOutage(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		f := openFixture(t, "small-0.4")
		f.completeUpgrade()
		ExpectValue(t, f.withOutage(index).openClone("lazy"), "main", "large/0", generateText(0, 5<<10))
	}
}

// The remote is upgraded from a backup, so only the old clone knows of its last push. A new URL for one server keeps that evidence.
func TestOldClonePushesBackASavedHeadThatTheUpgradeLacks(t *testing.T) {
	t.Parallel()
	for _, changesURL := range []bool{false, true} {
		f := openFixture(t, "rolled-back")
		f.completeUpgrade()
		if changesURL {
			f.URLs = []string{f.URLs[0], f.Roots[1]}
		}
		lab := f.openClone("lab")
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		f.expectContent(lab)
		ExpectRevision(t, f.OpenClone(false), "v2", MustReturn(lab.Resolve(t.Context(), "main")))
	}
}

// These commands do not convert the clone's state.
func TestUnconvertedCloneReportsASavedHeadThatTheUpgradeLacks(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "rolled-back")
	f.completeUpgrade()
	lab := f.openClone("lab")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs...))
	if _, err := lab.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("gc ended with %v, expected ErrCorrupt", err)
	}
	if status := MustReturn(lab.GetRemoteStatus(t.Context(), bkv.DefaultRemote))[0]; !strings.Contains(status.Reason, "no longer has commit") {
		t.Errorf("the status is %+v, expected the lost commit as its reason", status)
	}
}

func TestOldCloneRefusesAnotherRepositoryAtNewURLs(t *testing.T) {
	t.Parallel()
	ctx, f, other := t.Context(), openFixture(t, "small-0.4"), openFixture(t, "small-0.3")
	other.completeUpgrade()
	f.Roots, f.URLs = slices.Clone(other.Roots), other.URLs
	lab := f.openClone("lab")
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, other.URLs...))
	if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("push = %v, expected ErrInvalid", err)
	}
	MustSucceed(errors.Join(lab.RemoveRemote(ctx, bkv.DefaultRemote), lab.AddRemote(ctx, bkv.DefaultRemote, other.URLs...)))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
}

// In the fixture "rolled-back", the successor lacks the clone's last push.
func TestOldCloneAcceptsTheSuccessorOfItsRemote(t *testing.T) {
	forEachFixture(t, []string{"small-0.4", "small-single", "rolled-back"}, func(t *testing.T, name string) {
		ctx, f := t.Context(), openFixture(t, name)
		f.completeUpgrade()
		oldURLs, newURLs := f.URLs, []string{t.TempDir(), t.TempDir()}
		f.URLs, f.Roots = slices.Concat(oldURLs, newURLs), slices.Concat(f.Roots, newURLs)
		MustSucceed(bkv.InitRemote(ctx, newURLs, f.Options.Remote))
		MustReturn(bkv.CopyRemote(ctx, oldURLs, newURLs, bkv.CopyOptions{RetireSource: true}, f.Options.Remote))
		f.URLs, f.Roots = newURLs, newURLs
		lab := f.openClone("lab")
		MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, newURLs...))
		CommitKey(t, lab, "after the move", "1")
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		f.expectContent(lab)
	})
}

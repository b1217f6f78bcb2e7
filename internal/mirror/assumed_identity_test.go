package mirror_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestCloneOfOneServerUploadsNothingToAnotherRepository(t *testing.T) {
	pair, foreign := StartWithSmallPacks(t, 2), StartOnHTTP(t, 1)
	SaveNewCommit(t, pair.CloneFrom(), "result")
	pair.Servers[0].Close()
	pair.Options.Remote.AllowPartial, pair.Options.Remote.RetryTimeout = true, time.Second
	analyst := pair.CloneFrom()
	MustSucceed(analyst.SetRemoteURLs(t.Context(), bkv.DefaultRemote, foreign.URLs...))
	_, err := analyst.Sync(t.Context(), bkv.SyncOptions{})
	if files := foreign.GlobFiles(0, "packs/*"); err == nil || len(files) > 0 {
		t.Errorf("sync = %v, and the other repository has %v; expected an error and no file", err, files)
	}
}

func TestNewURLsAreAcceptedInEitherOrder(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	MustSucceed(errors.Join(os.CopyFS(first, os.DirFS(pair.Roots[0])), os.CopyFS(second, os.DirFS(pair.Roots[1]))))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, second, first))
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("sync with swapped URLs = %v", err)
	}
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, first, second))
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("sync with the corrected URLs = %v", err)
	}
}

func TestRehearsalOnASpareIsNotPublishedAfterItReplacesAServer(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	operator := pair.CloneFrom()
	saved, spares := SaveNewCommit(t, operator, "real"), []string{pair.BackUp(0), pair.BackUp(1)}
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, spares...))
	SaveNewCommit(t, operator, "rehearsal")
	PushTag(t, operator, "tagged", nil)
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs...))
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	MustSucceed(errors.Join(os.RemoveAll(spares[1]), os.Mkdir(spares[1], 0o755)))
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[0], spares[1]))
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	listing := MustReturn(operator.ListRemote(t.Context(), ""))
	if len(listing.Branches) != 1 || listing.Branches[0].Commit != saved || len(listing.Tags) > 0 {
		t.Errorf("the remote has %+v, expected only main at %s", listing, saved)
	}
}

func TestNewTagNeedsTheFirstServerAlthoughItsURLIsTheSecond(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	lab := pair.CloneFrom(pair.Roots...)
	SaveNewCommit(t, lab, "result")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[1], pair.URLs[0]))
	pair.Servers[0].Close()
	MustReturn(lab.CreateTag(t.Context(), "v1", "HEAD"))
	_, err := lab.Push(t.Context(), bkv.PushOptions{Tags: true})
	if tables, _ := pair.ReplayRecord(1); err == nil || !tables.Refs["tags/v1"].Head.IsZero() {
		t.Errorf("push = %v, and the second server has %v; expected an error and no tag", err, tables.Refs["tags/v1"].Head)
	}
}

func TestTwoNewURLsOfOneServerSaveNoPush(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	for _, root := range pair.Roots {
		lab, alias := pair.CloneFrom(), filepath.Join(t.TempDir(), "alias")
		MustSucceed(os.Symlink(root, alias))
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, root, alias))
		CommitKey(t, lab, "result", "1")
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("sync with two URLs of %s = %v, expected %v", root, err, bkv.ErrInvalid)
		}
	}
}

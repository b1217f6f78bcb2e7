package lazy_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lazy"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestStatusOfStagedChangesNeedsNoDownload(t *testing.T) {
	servers, ctx := StartLocal(t, 1), t.Context()
	source := servers.CloneFrom()
	CommitKeys(t, source, "base", 0, 20_000)
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	MustReturn(source.SwitchToNewBranch(ctx, "lab", "main"))
	for index := 0; index < 20_000; index += 150 {
		MustSucceed(source.PutBytes(ctx, GetTestKey("base", index)+"x", []byte("lab")))
	}
	CommitKeys(t, source, "lab", 0, 2000)
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	for seed := range uint64(30) {
		random, clone := rand.New(rand.NewPCG(seed, 0)), servers.NewClone(t, true)
		for step := range 6 {
			key := GetTestKey("base", random.IntN(20_000))
			prefix, branch := key[:len(key)-1-random.IntN(3)], []string{"main", "lab"}[random.IntN(2)]
			var err error
			switch random.IntN(6) {
			case 0:
				err = clone.PutBytes(ctx, key+"y", []byte("staged"))
			case 1:
				err = clone.Delete(ctx, key)
			case 2:
				_, err = clone.DeletePrefix(ctx, prefix)
			case 3:
				_, err = clone.Restore(ctx, "origin/"+branch, nil, []string{prefix})
			case 4:
				_, err = clone.Switch(ctx, branch)
			case 5:
				_, err = clone.Merge(ctx, []string{"origin/" + branch}, bkv.MergeOptions{})
			}
			if !errors.Is(err, bkv.ErrInvalid) && !errors.Is(err, bkv.ErrNotFound) {
				MustSucceed(err)
			}
			if _, err := clone.GetStatus(lazy.WithoutDownloads(ctx), ""); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		MustSucceed(clone.Close())
	}
}

func TestStatusCountsTheDeferredCommitsThatAreNotSaved(t *testing.T) {
	for _, hasOldCommit := range []bool{false, true} {
		servers, backup, ctx := StartOnHTTP(t, 2), StartOnHTTP(t, 1), t.Context()
		source := servers.CloneFrom()
		CommitKey(t, source, "old", "1")
		if MustSucceed(source.AddRemote(ctx, "backup", backup.URLs...)); hasOldCommit {
			MustReturn(source.Push(ctx, bkv.PushOptions{Remote: "backup"}))
		}
		PushLongHistory(t, source)
		var statuses []bkv.Status
		for _, clone := range []*bkv.Repository{servers.CloneFrom(), servers.CloneLazily()} {
			MustReturn(clone.SwitchToNewBranch(ctx, "new", "main"))
			CommitKey(t, clone, "key", "value")
			MustSucceed(clone.AddRemote(ctx, "backup", backup.URLs...))
			MustReturn(clone.Fetch(ctx, bkv.FetchOptions{Remote: "backup"}))
			if status := MustReturn(clone.GetStatus(ctx, "origin")); status.UnsavedCommitCount != 1 || status.OldestUnsavedAt.Unix() == 0 {
				t.Errorf("the status is %+v, expected 1 unsaved commit and its time", status.SaveStatus)
			}
			statuses = append(statuses, MustReturn(clone.GetStatus(ctx, "backup")))
		}
		if actual, expected := statuses[1], statuses[0]; actual.UnsavedCommitCount != expected.UnsavedCommitCount ||
			actual.OldestUnsavedAt.After(expected.OldestUnsavedAt) {
			t.Errorf("the lazy clone has the status %+v, expected %+v or an earlier time", actual.SaveStatus, expected.SaveStatus)
		}
	}
}

func TestForcedImportDownloadsNoEarlierVersion(t *testing.T) {
	servers, ctx, directory := StartMetered(t), t.Context(), t.TempDir()
	source := servers.OpenClone(false)
	CommitKeys(t, source, "data", 0, 2000)
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	clone := servers.OpenClone(true)
	MustReturn(clone.ImportDirectory(ctx, directory, bkv.ImportOptions{}))
	CommitKeys(t, source, "data", 2000, 2001)
	MustSucceed(source.PutBytes(ctx, GetTestKey("data", 1000), []byte("changed")))
	CommitKeys(t, source, "other", 0, 1)
	MustReturn(source.Push(ctx, bkv.PushOptions{}))
	MustReturn(clone.Pull(ctx, bkv.PullOptions{}))
	MustReturn(clone.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{""}}))
	MustSucceed(os.WriteFile(filepath.Join(directory, "result"), []byte("1"), 0o666))
	if requestCount, _ := servers.CountReads(func() {
		MustReturn(clone.ImportDirectory(ctx, directory, bkv.ImportOptions{Force: true, DeleteMissing: true}))
	}); requestCount != 0 {
		t.Errorf("the import made %d requests, expected none", requestCount)
	}
}

func TestStatusCountsTheCommitsOfASavedTagAsSaved(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		source, ctx := servers.CloneFrom(), t.Context()
		PushLongHistory(t, source)
		PushTag(t, source, "tagged", nil)
		PushLongHistory(t, source)
		clone := servers.CloneLazily()
		MustReturn(clone.SwitchToNewBranch(ctx, "fix", "v1"))
		for expectedCount := range 2 {
			if status := MustReturn(clone.GetStatus(ctx, "")); status.IsSaved || status.UnsavedCommitCount != expectedCount ||
				status.OldestUnsavedAt.Unix() == 0 || status.OldestUnsavedAt.IsZero() != (expectedCount == 0) {
				t.Errorf("the status is %+v, expected an unsaved branch with %d unsaved commits and their time", status.SaveStatus, expectedCount)
			}
			CommitKey(t, clone, "key", fmt.Sprint(expectedCount))
		}
	})
}

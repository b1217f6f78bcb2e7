package lazy_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestDeferredCommitIsNotAbsentWhileTheServersDirectoryIs(t *testing.T) {
	servers, ctx := StartOnHTTP(t, 1), t.Context()
	commits := PushLongHistory(t, servers.CloneFrom())
	lazy := servers.CloneLazily()
	MustSucceed(os.Rename(servers.Roots[0], servers.Roots[0]+".unmounted"))
	if _, err := lazy.Resolve(ctx, commits[0].String()); err == nil || errors.Is(err, bkv.ErrNotFound) {
		t.Errorf("Resolve of a deferred commit returned %v, expected a failed lookup", err)
	}
	MustSucceed(os.Rename(servers.Roots[0]+".unmounted", servers.Roots[0]))
	if _, err := lazy.Resolve(ctx, bkv.Hash{1}.String()); !errors.Is(err, bkv.ErrRevisionNotFound) {
		t.Errorf("Resolve of an absent commit returned %v, expected %v", err, bkv.ErrRevisionNotFound)
	}
}

func TestPrefixOfADeferredAndADownloadedCommitIsAmbiguous(t *testing.T) {
	servers, ctx := StartLocal(t, 1), t.Context()
	author := servers.CloneFrom()
	isDeferred := map[string]bool{}
	for range 4 {
		for _, commit := range PushLongHistory(t, author) {
			isDeferred[commit.String()[:4]] = true
		}
	}
	PushLongHistory(t, author)
	var prefix string
	for index := 0; !isDeferred[prefix]; index++ { // until the head has the prefix of a deferred commit
		prefix = CommitKey(t, author, "attempt", fmt.Sprint(index)).String()[:4]
	}
	MustReturn(author.Push(ctx, bkv.PushOptions{}))
	if commit, err := servers.CloneLazily().Resolve(ctx, prefix); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("Resolve(%q) = %s, %v; expected an ambiguous prefix", prefix, commit, err)
	}
}

func TestDeletingABranchDownloadsDeferredHistoryInBulk(t *testing.T) {
	servers, ctx := StartOnHTTP(t, 1), t.Context()
	commits := PushLongHistory(t, servers.CloneFrom())
	var readCount atomic.Int64
	lazy := servers.WithReadHook(0, func(string) error { readCount.Add(1); return nil }).CloneLazily()
	MustReturn(lazy.CreateBranch(ctx, "old", commits[0].String()))
	readCount.Store(0)
	MustReturn(lazy.DeleteBranch(ctx, "old", false))
	if count := readCount.Load(); count > int64(len(commits)/4) {
		t.Errorf("the deletion took %d reads for %d commits", count, len(commits))
	}
}

func TestInterruptedLazyCloneIsNotContinuedAsAFullOne(t *testing.T) {
	servers, ctx, directory := StartOnHTTP(t, 1), t.Context(), t.TempDir()
	SaveNewCommit(t, servers.CloneFrom(), "key")
	// A failed clone into an existing repository is not removed, like one that is killed.
	failing := servers.WithReadHook(0, func(string) error { return transport.ErrRejected })
	MustSucceed(MustReturn(bkv.Init(directory, servers.Options)).Close())
	if _, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: failing.Options, Lazy: true}); err == nil {
		t.Fatal("the first clone succeeded")
	}
	clone, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: servers.Options})
	if err == nil {
		MustSucceed(clone.Close())
	}
	if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "--lazy") {
		t.Fatalf("the full clone returned %v, expected a refusal", err)
	}
	clone, _, err = bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: servers.Options, Lazy: true})
	MustSucceed(err)
	MustSucceed(clone.Close())
}

func TestDownloadsStayWithTheRemoteThatAnswers(t *testing.T) {
	origin, backup, ctx := StartOnHTTP(t, 1), StartOnHTTP(t, 1), t.Context()
	author := origin.CloneFrom()
	PushCommits(t, author, "key", 1, 2000)
	MustSucceed(author.AddRemote(ctx, "backup", backup.URLs...))
	MustReturn(author.Push(ctx, bkv.PushOptions{Remote: "backup"}))
	var isDown atomic.Bool
	var failureCount atomic.Int64
	lazy := origin.WithReadHook(0, func(string) error {
		if !isDown.Load() {
			return nil
		}
		failureCount.Add(1)
		return transport.ErrRejected
	}).CloneLazily()
	MustSucceed(lazy.AddRemote(ctx, "backup", backup.URLs...))
	isDown.Store(true)
	for _, index := range []int{0, 1000, 1999} {
		failureCount.Store(0)
		ExpectValue(t, lazy, "main", GetTestKey("key", index), GetTestValue(GetTestKey("key", index)))
		if count := failureCount.Load(); (count > 0) != (index == 0) {
			t.Errorf("key %d: %d reads went to the failed remote, expected some only for the first key", index, count)
		}
	}
}

func TestPrintedPrefixOfAnOwnCommitResolvesOffline(t *testing.T) {
	servers := StartMetered(t)
	PushLongHistory(t, servers.OpenClone(false))
	lab := servers.OpenClone(true)
	commit := CommitKey(t, lab, "own", "1")
	servers.RunOffline(lab, func(offline *bkv.Repository) { ExpectRevision(t, offline, commit.String()[:12], commit) })
}

func TestImportOfAnEditedFileNeedsNoDeferredHistory(t *testing.T) {
	servers, ctx, directory := StartLocal(t, 1), t.Context(), t.TempDir()
	PushLongHistory(t, servers.CloneFrom())
	importLog := func(repository *bkv.Repository, content string, isForced bool) {
		MustSucceed(os.WriteFile(directory+"/run.log", []byte(content), 0o666))
		if _, err := repository.ImportDirectory(ctx, directory, bkv.ImportOptions{Force: isForced}); err != nil {
			t.Fatal(err)
		}
		MustReturn(repository.Commit(ctx, content))
	}
	lazy := servers.CloneLazily()
	importLog(lazy, "run 1\n", true) // without Force, a first import downloads the history
	CommitKey(t, lazy, "other", "1")
	servers.RunOffline(lazy, func(lazy *bkv.Repository) { importLog(lazy, "run 1\nrun 2\n", false) })
}

func TestInterruptedCloneReportsNoKeyAsAbsent(t *testing.T) {
	servers, ctx, directory := StartOnHTTP(t, 1), t.Context(), t.TempDir()
	SaveNewCommit(t, servers.CloneFrom(), "key")
	failing := servers.WithReadHook(0, func(string) error { return transport.ErrRejected })
	repository := MustReturn(bkv.Init(directory, servers.Options)) // a failed clone into it is not removed
	defer repository.Close()
	if _, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: failing.Options}); err == nil {
		t.Fatal("the clone succeeded")
	}
	if _, err := repository.Get(ctx, bkv.Staged, "key"); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("Get = %v, expected an error for the unfinished clone", err)
	}
}

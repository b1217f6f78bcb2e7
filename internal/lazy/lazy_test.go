package lazy_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lazy"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/value"
)

// startLazySource returns a remote with its source: a main branch, with a long history if
// isDeferred, and a branch "lab" that has diverged from it.
func startLazySource(t *testing.T, isDeferred bool) (servers *Remote, source *bkv.Repository, first bkv.Hash) {
	t.Helper()
	servers = StartMetered(t)
	source = servers.OpenClone(false)
	first = CommitKeys(t, source, "base", 0, 3000)
	CommitRandomValues(t, source, "large", 1, 3*value.MaxBlobSize)
	if isDeferred {
		PushLongHistory(t, source)
	}
	PushCommits(t, source, "shared", 10, 5)
	MustReturn(source.SwitchToNewBranch(t.Context(), "lab", "main"))
	PushCommits(t, source, "lab", 5, 20)
	MustReturn(source.Switch(t.Context(), "main"))
	PushCommits(t, source, "main", 2, 20)
	return servers, source, first
}

func runWithBothHistories(t *testing.T, run func(t *testing.T, isDeferred bool)) {
	for _, isDeferred := range []bool{false, true} {
		t.Run(fmt.Sprint("deferred=", isDeferred), func(t *testing.T) { run(t, isDeferred) })
	}
}

func TestLazyCloneGivesTheAnswersOfAFullOne(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		servers, source, first := startLazySource(t, isDeferred)
		ctx := t.Context()
		for name, query := range map[string]func(*bkv.Repository) any{
			"get":       func(r *bkv.Repository) any { return MustReturn(r.Get(ctx, "main", "base/01234")) },
			"get large": func(r *bkv.Repository) any { return MustReturn(r.Get(ctx, "main", "large/0")) },
			"get absent": func(r *bkv.Repository) any {
				_, err := r.Get(ctx, "main", "base/x")
				return errors.Is(err, bkv.ErrNotFound)
			},
			"ls": func(r *bkv.Repository) any {
				return CollectItems(MustReturn(r.OpenSnapshot(ctx, "main")).List(ctx, ""))
			},
			"diff":       func(r *bkv.Repository) any { return CollectItems(r.Diff(ctx, "main", "origin/lab", "")) },
			"log":        func(r *bkv.Repository) any { return CollectItems(r.Log(ctx, "main", "origin/lab")) },
			"log of key": func(r *bkv.Repository) any { return CollectItems(r.LogKey(ctx, "base/00007", "main")) },
			"log of hash": func(r *bkv.Repository) any {
				return CollectItems(r.Log(ctx, MustReturn(source.Resolve(ctx, "main~11")).String()))
			},
			"export":     func(r *bkv.Repository) any { return ExportValues(t, r, "origin/lab", "") },
			"merge base": func(r *bkv.Repository) any { return MustReturn(r.FindMergeBases(ctx, "main", "origin/lab")) },
			"main~2":     func(r *bkv.Repository) any { return MustReturn(r.Resolve(ctx, "main~2")) },
			"main~13":    func(r *bkv.Repository) any { return MustReturn(r.Resolve(ctx, "main~13")) },
			"main~999": func(r *bkv.Repository) any {
				_, err := r.Resolve(ctx, "main~999")
				return errors.Is(err, bkv.ErrNotFound)
			},
			"full hash":   func(r *bkv.Repository) any { return ExportValues(t, r, first.String(), "base/001") },
			"hash prefix": func(r *bkv.Repository) any { return MustReturn(r.Resolve(ctx, first.String()[:10])) },
			"absent hash": func(r *bkv.Repository) any {
				_, err := r.Resolve(ctx, bkv.Hash{1}.String())
				return errors.Is(err, bkv.ErrNotFound)
			},
			"status": func(r *bkv.Repository) any {
				s := MustReturn(r.GetStatus(ctx, ""))
				return []any{s.Commit, s.IsSaved, s.UnsavedCommitCount}
			},
			"verify": func(r *bkv.Repository) any { return MustReturn(r.Verify(ctx)).Problems },
		} {
			lazyClone := servers.NewClone(t, true)
			if isIndexed := GetStore(lazyClone).Graph.Contains(MustReturn(lazyClone.Resolve(ctx, "main"))); isIndexed == isDeferred {
				t.Fatalf("the clone has the whole history: %v", isIndexed)
			}
			if actual, expected := query(lazyClone), query(source); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s = %.300s, expected %.300s", name, fmt.Sprint(actual), fmt.Sprint(expected))
			}
			MustReturn(lazyClone.Verify(ctx))
			MustSucceed(lazyClone.Close())
		}
	})
}

// expectSmallPush pushes the current branch, and checks that it sends none of the remote's own history.
func expectSmallPush(t *testing.T, repository *bkv.Repository) {
	t.Helper()
	if result := MustReturn(repository.Push(t.Context(), bkv.PushOptions{})); result.Status != bkv.PushSaved || result.ObjectCount > 100 {
		t.Fatalf("push = %+v, expected it saved with at most 100 objects", result)
	}
}

func TestLazyCloneCommitsMergesAndPushes(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		servers, source, _ := startLazySource(t, isDeferred)
		lazyClone, ctx := servers.OpenClone(true), t.Context()
		CommitKeys(t, lazyClone, "analysis", 0, 2)
		if status := MustReturn(lazyClone.GetStatus(ctx, "")); status.IsSaved || status.UnsavedCommitCount != 1 {
			t.Errorf("status = %+v, expected 1 unsaved commit", status)
		}
		PushCommits(t, source, "later", 3, 2)
		if _, err := lazyClone.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrRefused) {
			t.Fatalf("push = %v, expected a refusal", err)
		}
		MustReturn(lazyClone.Pull(ctx, bkv.PullOptions{}))
		expectSmallPush(t, lazyClone)
		if isIndexed := GetStore(lazyClone).Graph.Contains(MustReturn(lazyClone.Resolve(ctx, "main"))); isIndexed == isDeferred {
			t.Errorf("after a pull and a push, the clone has the whole history: %v", isIndexed)
		}
		merged := MustReturn(lazyClone.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}))
		expectSmallPush(t, lazyClone)

		full := servers.OpenClone(false)
		MustReturn(full.Verify(ctx))
		MustReturn(full.SwitchToNewBranch(ctx, "expected", "origin/lab"))
		parents := MustReturn(full.ReadCommit(ctx, "main")).Parents
		if again := MustReturn(full.Merge(ctx, []string{parents[0].String(), parents[1].String()}, bkv.MergeOptions{})); again.Commit != merged.Commit {
			t.Errorf("a full clone merges to %s, and the lazy one to %s", again.Commit, merged.Commit)
		}
		for _, key := range []string{"analysis/00001", "later/00005", "lab/00099", "base/02999"} {
			ExpectValue(t, full, "main", key, GetTestValue(key))
		}
		for _, entry := range CollectItems(MustReturn(full.OpenSnapshot(ctx, "main")).List(ctx, "")) {
			if MustReturn(GetStore(lazyClone).Has(entry.Hash)) && !strings.HasPrefix(entry.Key, "analysis/") {
				t.Fatalf("the lazy clone has downloaded the value of %q", entry.Key)
			}
		}
	})
}

func TestPushFromAnOldCommitSendsNoDeferredHistory(t *testing.T) {
	servers, source, first := startLazySource(t, true)
	for index, start := range []bkv.Hash{first, MustReturn(source.Resolve(t.Context(), "main~30"))} {
		lazyClone, branch := servers.OpenClone(true), fmt.Sprint("fix-", index)
		MustReturn(lazyClone.SwitchToNewBranch(t.Context(), branch, start.String()))
		CommitKeys(t, lazyClone, branch, 0, 1)
		expectSmallPush(t, lazyClone)
		MustReturn(servers.OpenClone(false, branch).Verify(t.Context()))
	}
}

func TestOfflineLazyCloneHasItsPrefixesAndReportsTheRestAsUnreachable(t *testing.T) {
	runWithBothHistories(t, func(t *testing.T, isDeferred bool) {
		servers, source, first := startLazySource(t, isDeferred)
		lazyClone, ctx := servers.OpenClone(true, "main"), t.Context()
		MustReturn(lazyClone.Fetch(ctx, bkv.FetchOptions{Prefixes: []string{"base/01", "large/"}}))
		servers.RunOffline(lazyClone, func(offline *bkv.Repository) {
			for _, prefix := range []string{"base/01", "large/"} {
				if ExportValues(t, offline, "main", prefix) != ExportValues(t, source, "main", prefix) {
					t.Errorf("the offline export of %q differs from the source's", prefix)
				}
			}
			if _, err := offline.Get(ctx, "main", "base/01x"); !errors.Is(err, bkv.ErrNotFound) {
				t.Errorf("get of an absent key under a fetched prefix = %v", err)
			}
			CommitKeys(t, offline, "base/01500", 0, 1)
			MustReturn(offline.GetStatus(ctx, ""))
			MustReturn(offline.Verify(ctx))

			failing := map[string]func() error{
				"get":  func() error { _, err := offline.Get(ctx, "main", "base/02500"); return err },
				"ls":   func() error { return findError(MustReturn(offline.OpenSnapshot(ctx, "main")).List(ctx, "")) },
				"diff": func() error { return findError(offline.Diff(ctx, first.String(), "main", "")) },
			}
			if isDeferred {
				failing["log"] = func() error { return findError(offline.Log(ctx, "main")) }
				for _, revision := range []string{"main~40", first.String(), first.String()[:10]} {
					failing[revision] = func() error { _, err := offline.Resolve(ctx, revision); return err }
				}
			}
			for name, run := range failing {
				if err := run(); !errors.Is(err, bkv.ErrUnreachable) || errors.Is(err, bkv.ErrNotFound) || errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "lazy clone") {
					t.Errorf("offline %s = %v; expected only ErrUnreachable, explained", name, err)
				}
			}
		})
		expectSmallPush(t, lazyClone)
	})
}

func findError[T any](sequence func(func(T, error) bool)) error {
	for _, err := range sequence {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestLazyCloneDownloadsEachObjectOnce(t *testing.T) {
	servers, _, _ := startLazySource(t, false)
	lazyClone := servers.OpenClone(true)
	if _, err := lazyClone.Get(lazy.WithoutDownloads(context.Background()), "main", "base/00001"); err == nil {
		t.Fatal("the clone already holds the value")
	}
	ExportValues(t, lazyClone, "main", "")
	if requestCount, _ := servers.CountReads(func() { ExportValues(t, lazyClone, "main", "") }); requestCount != 0 {
		t.Errorf("the second export sent %d requests", requestCount)
	}
}

func TestLazyExportKeysDownloadsInBatches(t *testing.T) {
	const keyCount = 2000
	servers, ctx := StartMetered(t), t.Context()
	PushCommits(t, servers.OpenClone(false), "run", 1, 2*keyCount)
	keys, expected := []string{"absent"}, `{"key":"absent","error":"not found"}`+"\n"
	for index := range keyCount {
		key := GetTestKey("run", 2*(keyCount-1-index))
		keys = append(keys, key)
		expected += fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", key, GetTestValue(key))
	}
	snapshot := MustReturn(servers.OpenClone(true).OpenSnapshot(ctx, "main"))
	var output strings.Builder
	var missingKeys []string
	requestCount, _ := servers.CountReads(func() { missingKeys = MustReturn(snapshot.ExportKeys(ctx, &output, keys)) })
	if output.String() != expected || !slices.Equal(missingKeys, keys[:1]) {
		t.Errorf("ExportKeys = %q and wrote %.200q, expected %.200q", missingKeys, &output, expected)
	}
	if requestCount > keyCount/10 {
		t.Errorf("ExportKeys sent %d requests for %d keys", requestCount, keyCount)
	}
}
